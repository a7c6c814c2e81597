Status: fixed

Found by: the model that wrote the fix of 902.

# 948: A liar could end a recovery with a change of committee, and so accept no loss

This was what was left of [902](902-a-liar-offers-the-first-order.md). It takes more lost disks than are promised for, a liar, and a change that was cleared and had no verdict, whose new nodes still run.

**How it showed.** Blocks are lost, and the stewards accept that. A liar whom their order does not leave out ends its archive with the change, and votes for nothing else, so that wins. Its handover accepts no loss.
The empty and restored nodes sit out ([956](956-a-change-wins-a-recovery.md)), which usually stops the committee. But new nodes vote at once. If they make up a quorum, it confirms as if nothing had been lost.
No device is told of a loss. One that syncs with a later confirmation stops every node with `rolled_back`, but only if three of its signers are still in the committee.

**Fix.** The rule of 902 now covers every handover but that of the node's own order: under an order that accepts a loss, it counts only once f+1 peers offer it. That removes an exception.

**Cost.** If a change really was decided, has no certificate in reach, and is in f archives or fewer, the recovery now waits, with no liar. The stewards cannot tell that from a lie, since every cleared change was submitted.
They must leave that node out, and may lose the handover, or copy its archive, and then accept the loss again. [The runbook](../../docs/operations.md#recover-a-stopped-committee) says so. For that reason the fix was at first not built; but a halt that says why is better than a wrong answer. It is open as [985](985-a-submitted-order-stops-an-accepted-loss.md).

**Narrower ways.** In each, an earlier order to recover still wins:

- A liar offers it while an honest node has been given it again, after the second order. This was found by reading, and not shown. Give nodes only the newest order, except where the runbook says otherwise.
- It gets the votes of 2f+1 nodes that say they are intact, under a plain order. No confirmation is then lost, but an empty node that never had that order sits out, and so does one that was given the second with `--restored`. Giving it the first afterwards does not help. That is open as [986](986-a-held-back-nomination.md).

**Test.** `TestLong_ALiarCannotUndoAnAcceptedLossWithAChange` in `internal/node`. With the fix, 400 seeds of the simulation from 9170001 passed.

**Tester.** With the exception put back, the test fails with "the committee confirms as if nothing had been lost", and it passes with the fix; no forging liar was tried on real programs. On seven real nodes at ea04d91a, a decided change that only two archives held was passed over by the other five, and the recovery waited (3 of 3), as the cost says; only the logs say why, and `status` has no warning. Both ways on in the runbook worked, once each: leaving the two out, and copying the archive and then accepting the loss again. With three holders, or without the fix, the change won and the committee stopped, which is bug 956.
