Status: fixed

Found by: a model, in [the review of the last changes](../review-of-the-last-changes.md).

# 3811: In a great crowd, one liar can delay a payee's receipts by more than 110 s

**How it shows.** A payee is refilled in a block of 300 commands, and one liar says that it has no room. The other nodes have room, but their handshakes take 3 s, because of a queue or of the payee's own line. It settles after 216 s, and would have settled at once without the liar. Meanwhile it hears of no cheat and no pause. Nothing is lost, and a sync that its member asks for never gives way.

**Cause.** A device gives way to refills for three minutes, even if only one node has put it off.

**Fix.** Until f+1 nodes have had no room, a device gives way only within the 55 or 85 s by which it must be back. One function now gives that time, to the appointment and to giving way.

**A mistake.** We first left this open, and wrote an exception into the promise. Nearly every payee of a real crowd has met only one node when it first comes back, so we expected the fix to undo most of what giving way gains. A promise comes before speed, so that was the wrong way round. [The federation's fifth run](../the-whole-federation.md) measures the cost.

**Tests.** `TestInAGreatCrowdALiarHoldsAPayeeUpFor110SecondsAtMost`, in `client`, fails without the fix.
`TestInAGreatCrowdAPayeeLeavesTheQueuesToRefillsButNotForEver` demanded three minutes of giving way after one denial, which was the bug itself. It now demands that after three denials, and the shorter times after one or two.
