Status: open

Found by: the author of the fix of 955.

# 943: A used order that accepts a loss can be carried out again

This is what is left of [955](955-a-used-order-on-a-rebuilt-machine.md). A plain order cannot do it alone.

**How it shows.** An order that accepts a loss begins epoch 1, and a payment is confirmed. Later, **none of the five or more nodes that it names** knows of that handover: each has lost its data and its `used-orders/`, or never heard of it, or lies.
They hold the same order again, against the runbook, and hear from no node that knows better. They make the recovery again, and vote without the payment, which a node that the order leaves out may still have.

A new order that accepted the loss, and left out the same nodes, would do the same: it is [a lost handover](../../docs/operations.md#if-a-handover-is-lost). What is wrong is that the stewards did not accept this loss.

**A second way** was found by the author of the attempt at [916](916-the-winning-order-comes-too-late.md). A plain order is submitted, and its epoch confirms payments. Later no node in reach knows of that handover, but f+1 offer its block.
Nodes that have lost their data and their `used-orders/` are given that order, and then a stale one that accepts a loss. The runbook's way on from [985](985-a-submitted-order-stops-an-accepted-loss.md) has those steps, and the operators cannot tell the two stories apart.
The first order wins again, and the committee confirms without those payments, with no loss accepted, until the stewards accept it again. The runbook has them do so at once.

**Why it is open.** Their disks, the order and all that they hear are just as they were at the first disaster, when they had to go on. So no rule for nodes can tell the two apart, nor can anything that they put in the handover.
The fix of 955 was the attempt, and ends here.

**What could close it.** The stewards could sign a fresh number from each empty or restored node. Those nodes would then have to run before the order is drafted, and a snapshot must not run before it has the order.
So it needs a new step, that marks a disk as old with no order, and no such order could be drafted while the nodes are down. That has not been built.

**What to do.** Draft a new order for each disaster, and check that it names the epoch after the last one that you published. Keep `used-orders/` when you empty a node, and take new backups and snapshots after a recovery.

**Tests.** `TestLong_AUsedOrderAcceptsNoSecondLoss` and `TestLong_ASubmittedOrderDoesNotBeginItsEpochTwice` in `internal/node`, both expected to fail.
