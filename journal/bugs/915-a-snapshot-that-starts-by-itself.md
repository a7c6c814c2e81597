Status: fixed

Found by: the model that attacked the fix of 955, at 10c839dc.

# 915: A snapshot from during a recovery was still in time, if its node started before it was given `--restored`

This was what was left of [955](955-a-used-order-on-a-rebuilt-machine.md). It took three such snapshots, a reused order, and a start before the flag.

**How it showed.** Three restored nodes were snapshotted once they were in time. The recovery ended, and 40.00 was confirmed. The three later went back to those snapshots, and started by themselves with their peers off.
They were then given the same order with `--restored`. With two nodes that lagged, they confirmed a ledger without the payment.

**Cause.** `recover --restored` left the file that says "in time" alone on any running node, since no disk is put back under one. But this node had only found the file on its disk.

**Fix.** A node that has heard from its peers for itself holds a lock beside that file until its recovery is over. No copy of a disk brings a lock back. The command leaves the file alone only while that lock is held, and otherwise sets it aside.
A node now asks its peers at every start, even if it has the file, so it gets both back if the recovery is still under way. Before it votes for a history, it looks at the file itself.

**Tests.** `TestLong_ASnapshotFromDuringTheRecoveryIsNotInTimeThoughItStartsBeforeItIsCalledRestored` in `internal/node` fails without the fix. `TestLong_ARestartedNodeThatIsDoubtedDuringTheRecoveryHearsAgain` holds what must still work.
On seven real nodes, the finder's script now leaves the three sitting out, with no wrong answer.

**What failed on the way.** The node first took the lock on the orders to write the file. A command that held it then kept the recovery from ending, which `TestLong_ACommandAndANodeTakeTurnsWithTheOrder` showed.

**Cost.** One empty file, and availability. A node that has restarted during the recovery, or started over within its process, and has not heard from its peers again, is treated by a repeat of `--restored` as a stopped one is: see [913](913-a-crash-and-a-repeated-step.md).

**What is left.** A snapshot that starts, and hears of the handover before it is given the flag, is believed, since that is the same as a crash: [140](140-an-old-disk-with-no-witness-in-reach.md).

**Tester.** On seven real nodes at ea04d91a, the finder's script gave no wrong answer with a start before the flag (2 of 2), with the flag first, or with a new stale draft: the three snapshots sat out, and the two true nodes ran on. With the old rule put back, the test fails with "votes where it may have voted before". Repeating `--restored` without pause on five running nodes did no harm in 18 recoveries, so 784 has not come back. A repeat after a crash still stops the committee (1 of 1), which is the open bug 913; a repeat on a node that has restarted and runs was not tried on real nodes.
