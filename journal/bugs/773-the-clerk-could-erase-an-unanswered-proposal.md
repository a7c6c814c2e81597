Status: fixed

Found by: the model that attacked the fix of 764.

# 773: the clerk could still erase a steward's invitation, if the answer to its proposal was lost

**How it showed.** The proposal reached the inbox, and the replies were lost. To the clerk it was a draft, with a button to remove it. The account was then opened with no invitation. It showed in two runs of two.

**Cause.** The fix of [764](764-the-clerk-was-told-a-proposal-was-gone.md) went by the browser's note that the order was sent, and anybody could remove a draft.

**Fix.** One rule for this, 764 and [767](767-after-a-loss-the-clerk-could-erase-invitations.md): an order whose invitations only its drafter can make is never offered to anybody else for removal, whatever its state.

**Tests.** `TestTheClerkIsNotOfferedToRemoveAStewardsDraftWithInvitations`.

**Cost.** Such a draft of a steward who has left stays in that browser's list.

**Tester.** The finder's case was run in Chromium on real nodes, with the replies lost: the clerk had no button to remove the order, and its drafter got the invitation once it was approved. The test fails without the fix. By reading, the rule is in what the page offers, and the call that removes an order does not check it again.
