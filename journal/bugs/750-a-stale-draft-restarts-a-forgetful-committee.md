Status: fixed

Found by: the model that tested the operator's tools, at a0af2978.

# 750: A plain recovery, drafted one handover behind, forked the ledger

**How it showed.** Three or more disks were lost in epoch 1. A steward whose machine had missed that handover drafted an order to recover, while no node answered. It named epoch 1.
`tallyline-node recover` said that all was done. The empty nodes voted at once in epoch 1, where they had voted before, and a confirmed payment was gone. With snapshots, `--restored` was ignored.

**Cause.** A node took any order as its operator's word that it had not run in the order's epoch, and recorded so before it knew what began that epoch. It heeded `--restored` only until it knew of a handover.

**Fix.** A recovery's handover now names its order, in the command id that was zero. A node records that it has signed nothing in the next epoch on one of two grounds only: its archive is intact and has not reached that epoch, or the handover names its own order.
So a late copy of the right order still works, and a stale one does not, whether a change or another recovery began its epoch.

If the order does not make an old disk harmless, `--restored` outlasts it: the archive loses its mark, and the engine sits out as on an empty disk. That also holds for the right order, if the disk has already voted in its epoch. The word is passed on to a later order, too.

`tallyline-node recover` refuses a stale order with `superseded` if it can tell, and the node logs it otherwise. `order show` and `order sign` warn of one. `committee recover` warns if too few intact nodes answered to show the epoch.

**What was weighed.** None of these was built.

| Idea | Why not |
|---|---|
| Compare the order's date with the handover's | A recovery's handover has the time of the last block, which is before any draft. |
| Trust any handover that the node helped to decide | A liar can replay the nomination of an earlier recovery. |
| Look for the order in the handover's block | The command has no block, and an empty node would have to fetch the archive before it could tell. |

**Tests.** `TestLong_AStaleOrderToRecoverLetsNoEmptyNodeVoteAfterAChange`, `TestLong_AStaleOrderToRecoverLetsNoEmptyNodeVoteAfterAnotherRecovery` and `TestLong_ARestoredDiskCountsAsOldWhateverItsOrderDoes` in `internal/node`, and `TestLong_TheCommandsSayThatAnOrderToRecoverIsStale` in `e2e`, fail without the fix.
A further test held that a late copy brings back an empty node at once, until [955](955-a-used-order-on-a-rebuilt-machine.md) showed that to be unsafe. The finder's three stories now stay stopped, with no wrong answer. The model has one epoch's recovery and no engine, so it does not cover this.

**Cost.** A format changed: the outcome of a recovery's block differs, though nothing is longer, and the frozen data was made again.
If a second order or a change of committee wins a recovery, nodes that are not intact now sit out, and more than two of those need another recovery. For a change, that is open as [956](956-a-change-wins-a-recovery.md). The simulation was loosened to excuse it, and has been put back.
Repeating `--restored` on a node that has voted since makes it sit out a few blocks.

**Tester.** On seven real nodes, the finder's three stories stay stopped with no wrong answer, even when `recover` cannot tell that the order is stale; with the fix taken out its four tests fail, though `...AfterAnotherRecovery` does so on a missing log line, before it looks at any vote. The very same order, given again at a later disaster, still forked the ledger or had a balance answered wrongly, and no node logged it as stale, though `recover` says that it will (777). The fix brought two halts: three operators who repeat `--restored` stop a working committee until a loss is accepted (778), and a node left out with `--without` can win with the first order, after which the empty nodes sit out (779). The fix also loosened the simulation's check, to excuse a halt when another handover won a recovery; that has since been undone. Seeds 1 to 250 passed with the strict check and never met that case, and seed 55 still caught the planted `late-order-to-recover-ignored`.

**What was left.** The same order could be used again for a later disaster ([777](777-the-same-order-again.md)). Two of those costs were bugs, and have been fixed: [778](778-repeating-step-2.md) and [779](779-an-earlier-order-wins.md). A third is open: [956](956-a-change-wins-a-recovery.md).
