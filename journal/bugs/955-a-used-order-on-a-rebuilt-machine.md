Status: open

Found by: the tester who attacked the fix of 750, at a2a25480.

# 955: A used order to recover can fork the ledger, on machines that have lost all record of it

This is what is left of [777](777-the-same-order-again.md). It takes more lost disks than are promised for, and a used order that comes back. An operator may give it again, against the runbook, but nobody need do so: a snapshot can bring it back.

**How it shows.** An order begins epoch 1, and a payment is confirmed. Three machines are then rebuilt from their keys, or from backups or whole-disk snapshots made before they voted in that epoch, so they have no record of that order in `used-orders/`.
They are given the same order, and reach only nodes that have nothing later than the handover. They vote at once, and the payment is gone.
A snapshot that was taken during the recovery brings the order back with it, to the same effect ([782](782-a-snapshot-kept-the-first-order.md) was one such case). And a node that was never given the order notes it only a tenth of a second or so after its first vote.

Backups held no `used-orders/` at all until [783](783-backups-left-out-used-orders.md) was fixed. Now `backup` and `restore` copy it, so a backup has the orders that the node had used when it was last brought up to date, and no later one.

**Why it is open.** A fix is left to try. Take two stories. In one, those three were empty during the recovery, and get the order late. In the other, they voted, and have lost everything since.
Their disks, the order and all that their peers say can be the same in both. They must vote in the first, or the recovery never ends if the other nodes are away; and they must not in the second.
That shows only that a node cannot both take every late copy and refuse every used one. Refusing costs a new order, and gives no wrong answer.

| Idea | What stands in its way |
|---|---|
| Wait to hear from more peers | Those that know may be the two that are down, or liars. |
| Let the order expire | A second disaster can come before it does, and a late operator after. |
| Have the stewards sign a fresh number from each empty node | That would tell the stories apart, by refusing every late copy. But each rebuilt machine would have to be running before the order is drafted, or need another round of signatures. It is a new procedure, and was not built. |

**A partial fix** was tried, and not kept. A node with no record voted at once only if, while it held the order, it had heard 2f peers that knew no handover.
That gave no wrong answer in two stories on seven nodes that otherwise give one. But it stalled two tests of late orders, and passed this bug's test in only one run of two: peers that have forgotten too know no handover either.
So a whole fix needs something fresh from each such node in the handover, as in the table's last row.

**What to do.** Draft a new order for each disaster. Keep `used-orders/` when you empty a node. Take new backups and snapshots after a recovery, and never go back to one that was taken during it.

**Test.** `TestLong_AnOrderThatWasUsedLetsNoNodeVoteThatKeptOnlyItsKey` in `internal/node`, expected to fail.

**Tester.** The two stories do look alike, but that shows only that a node cannot both take every late copy and refuse every used one; refusing costs a new order and no wrong answer, so fixes are left to try. A trial in which a node with no record votes at once only if, while it held the order, it heard 2f peers that knew no handover, gave no wrong answer in two stories on seven nodes that otherwise give one. It stalled two tests of late orders, and passed this bug's test in only one run of two, so a whole fix needs something fresh from each such node in the handover. Two claims are untrue: no backup has `used-orders/`, whenever it was made (bug 783), and a fork does not need anyone to give an order again (bug 782).
