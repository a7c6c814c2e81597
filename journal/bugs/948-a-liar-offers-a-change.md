Status: open

Found by: the author of the fix of 902.

# 948: A liar can end a recovery with a change of committee, and so accept no loss

This is what is left of [902](902-a-liar-offers-the-first-order.md). It takes more lost disks than are promised for, a liar, and a change that was cleared and had no verdict, whose new nodes still run.

**How it shows.** Blocks are lost, and the stewards accept that. A liar whom their order does not leave out ends its archive with the change, and votes for nothing else, so that wins. Its handover accepts no loss.
The empty and restored nodes sit out ([956](956-a-change-wins-a-recovery.md)), which usually stops the committee. But new nodes vote at once. If they make up a quorum, it confirms as if nothing had been lost.
No device is told of a loss. One that syncs with a later confirmation stops every node with `rolled_back`, but only if three of its signers are still in the committee.

**Why it is open.** The rule of 902 would refuse this offer too. But the stewards know whether they submitted an order to recover, and seldom do, whereas every cleared change was submitted.
So they could not tell the liar from the one honest node that has a confirmed change. They would have to choose between losing that handover and letting the liar win, and a recovery with no liar would wait for them. That was weighed, and not built.

**What could close it.** A second handover that accepts the loss, before the new committee confirms anything: see 956.

**Narrower ways,** which were found by reading. In each, an earlier order to recover still wins:

- A liar offers it while an honest node has been given it again, after the second order. Give nodes only the newest order.
- It gets the votes of 2f+1 nodes that say they are intact, under a plain order. No confirmation is then lost, but an empty node that never had that order sits out until it is given it.

**Until then.** Before you accept a loss, switch off the new nodes of a change that had no verdict. If a change begins the next epoch all the same, accept the loss again at once, with a new order.

**Test.** `TestLong_ALiarCannotUndoAnAcceptedLossWithAChange` in `internal/node`, expected to fail.
