Status: fixed

Found by: [the review of the door](../review-of-the-door.md).

# 3791: One member steered the room by asking

**How it showed.** At a node that refills had filled, shops got 160 hand-ins in during 20 s. One member then asked about receipts that it had made up, within its allowance of 50 queries a second, and brought nothing.
If it asked about one receipt, 1,112 got in, at the refills' cost. If it asked about three, 30 did. If it asked about 500, none did.

**Cause.** Each answer earned credit beyond the window, or promised room, and nothing charged the asker for either. Promises could not use up an empty room, but one hand-in that waited for a block was enough to close the rest.

**Fix.** What an account earns or is promised counts only up to 50 KB a second, which is what it may send. It gets the same answers as before. The three figures are now 346, 344 and 118.

**Test.** `TestOneMemberThatOnlyAsksNeitherKeepsAShopOutNorOpensTheWindow`.

**Cost.** A node keeps one more allowance for each account that has asked in the last few seconds. Many members together can still add up their allowances.
