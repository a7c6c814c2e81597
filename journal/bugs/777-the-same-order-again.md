Status: fixed

Found by: the model that attacked the fix of 750, at a2a25480.

# 777: The same order to recover, given again at a later disaster, forked the ledger

**How it showed.** An order began epoch 1. Later three nodes lost their data, and their operators gave the same file again. They voted at once in epoch 1, and a confirmed payment was gone.
`recover` had promised that the node would log a stale order, and `order show` had called it ready.

**Cause.** The handover names that order, so an empty disk took it for a late copy. All that showed otherwise had been in `data/`.

**Fix.** A node keeps the ids of the orders that it has been through in `used-orders/`, beside its key. It adds them when it ends their recovery, or votes in an epoch that one began.
Such an order never counts again: the node drops it, and sits out if its disk is empty or old. `recover` refuses it on an empty or restored disk, and always says that lost data needs a new order. `order show` and `order sign` say that it has been carried out, if they know.

**Tests.** `TestLong_AnOrderThatWasUsedLetsNoEmptyOrRestoredNodeVote` in `internal/node`, and `TestLong_GivingAnOrderToRecoverAgainChangesNothingUnlessDataWasLost` in `e2e`.

**Cost.** One more folder, with an empty file for each order. A node that loses its data just after a recovery sits out, like any other empty node, even if it is given the order again.

**What is left.** A machine that has lost that folder too: [955](955-a-used-order-on-a-rebuilt-machine.md).

**Tester.** On seven real nodes, the stories with three emptied disks and with three snapshots of `data/` now refuse the used order and give no wrong answer. With the check of used orders taken out, its test fails because a node votes where it may have voted before. But `backup` and `restore` do not copy `used-orders/`, so three nodes restored from backups made after the recovery took the order again and answered a confirmed balance as 0, in 2 runs of 2 (bug 783).
