Status: fixed

Found by: the model that wrote the fix of 955.

# 943: A used order that accepts a loss can be carried out again

**Fixed by [the restart](../restart.md).** An order now names each node's ticket, which dies with its process, so no order works at a second disaster. `TestLong_AUsedOrderAcceptsNoSecondLoss` in `internal/node` holds it. The rest of this page describes the recovery that was replaced.

This is what is left of [955](955-a-used-order-on-a-rebuilt-machine.md). A plain order cannot do it alone.

**How it shows.** An order that accepts a loss begins epoch 1, and a payment is confirmed. Later, **none of the five or more nodes that it names** knows of that handover: each has lost its data and its `used-orders/`, or never heard of it, or lies.
They hold the same order again, against the runbook, and hear from no node that knows better. They make the recovery again, and vote without the payment, which a node that the order leaves out may still have.

A new order that accepted the loss, and left out the same nodes, would do the same: it is [a lost handover](../../docs/operations.md#if-a-handover-is-lost). What is wrong is that the stewards did not accept this loss.

A second way, by a plain order that had been submitted, has been fixed: [944](944-a-submitted-order-begins-its-epoch-twice.md).

**Why it is open.** Their disks, the order and all that they hear are just as they were at the first disaster, when they had to go on. So no rule for nodes can tell the two apart, nor can anything that they put in the handover.
Only the stewards or the operators can bring in something fresh.

**What was tried.** The fix of 955 ends here. We then built the stewards' way. Each disk drew a number, its **mark**, which went with the order before the node's first vote. `status` gave it, and `committee recover --accept-loss` put the marks in the order.
A node was in time for an accepted loss only if the order had its mark. This bug's story then ended with no vote, and the two tests of the runbook in `e2e` passed. It was not kept, for these reasons:

| Story | What happened |
|---|---|
| Snapshots that were taken once the disks had their marks are put back, and given the used order with `--restored` | **The recovery was made again**, and they voted without a sync that they had confirmed. A snapshot brings its mark back. `--restored` cannot take it away, since it comes with the order, after the stewards have signed. |
| So a new step draws a new mark on a disk that is put back, before the draft. One operator repeats it | The order was void for all the nodes, since it needs each that it names. The runbook promises that any step can be repeated. And an operator who only gives the old order again has left that step out. |
| The order is drafted while the nodes are down, as it is to go back to snapshots on purpose | It had no marks, and the recovery never ended. `TestLong_GivingAnOrderToRecoverAgainChangesNothingUnlessDataWasLost` and `TestLong_DraftsFromALostRecoveryDoNotFallOnAnotherMember` in `e2e` failed, and so did `lost_block` in `checks/commands/losses.py`. Every operator would have to send the stewards a number first; no command for that was built. |
| A named node's data is replaced after the draft, as on the way on from [985](985-a-submitted-order-stops-an-accepted-loss.md) | The recovery never ended: `TestLong_AnOrderThatWasDecidedWinsOnceItsArchiveHasBeenCopied` failed. |

So marks close this bug for emptied disks, and not for snapshots, and they add halts to the one procedure that must work when all else has failed. The simulation and the lab were not tried with them. These were only weighed:

| Idea | Why not |
|---|---|
| Let marks replace being in time, to close [913](913-a-crash-and-a-repeated-step.md), [916](916-the-winning-order-comes-too-late.md) and [988](988-an-empty-node-that-is-late.md) | The snapshots above would then vote under a used plain order too, which brings back [955](955-a-used-order-on-a-rebuilt-machine.md). |
| Have the operator say when the data was lost, and refuse an older draft | It trusts the steward's clock and the operator's, and a command that is copied from the last disaster has the old time in it. |
| Let an order that accepts a loss expire | It narrows the bug to a second disaster within that time. A wrong clock, or a slow round of signatures, would stop a recovery. |

**What to do.** Draft a new order for each disaster, and check that it names the epoch after the last one that you published. Keep `used-orders/` when you empty a node, and take new backups and snapshots after a recovery.

**Test.** `TestLong_AUsedOrderAcceptsNoSecondLoss` in `internal/node`, expected to fail.
