Status: fixed

Found by: the model that attacked the fix of 955, at 10c839dc.

# 913: A crash as a recovery ends, and a repeat of `recover --restored`, make a node sit out

**Fixed by [the restart](../restart.md).** Saying that a disk was put back is no longer a step of the recovery. A node keeps its right to vote across a crash, and repeating `freeze` or `order submit` takes nothing away. `TestLong_ARestoredNodeVotesThoughItCrashedDuringTheRecoveryAndItsStepWasRepeated` in `internal/node` holds it. The rest of this page describes the recovery that was replaced.

The fix of [955](955-a-used-order-on-a-rebuilt-machine.md) caused this. It is kept, since 955 was a fork. This costs a halt, and no wrong answer. It breaks the runbook's promise that any step can be repeated, as [947](947-repeating-restored-on-a-stopped-node.md) does.

**How it shows.** A restored node was in time, and is killed as the recovery ends. Its operator repeats step 2 with `--restored`, and starts it. It logs `came too late`, and sits out.
If more than two of seven are then down or sitting out, nothing is confirmed. Just starting it would have worked.
Since the fix of [915](915-a-snapshot-that-starts-by-itself.md), the same goes for a repeat on a node that has restarted, and has not heard from its peers again.

**Cause.** The command takes away the file that says that the node was in time, since the disk may be a snapshot from during the recovery.

**Why it cannot be fixed without a fork.** In one story, three nodes crash as the recovery ends. In the other, they are snapshotted at that moment, go on to confirm a payment, and are put back, while the two others that confirmed it are down.
Their disks, their operators' commands and all that they hear from the two nodes that lag are the same. The promise needs them to vote in the first story. If they do in the second, they reverse a confirmation.

**What was tried.** A repeat of the same order was made to keep the file on a stopped node too. On seven real nodes, the finder's script for this bug then confirmed.
But with the snapshots of the second story, a confirmed payment of 40.00 was gone, and the two nodes that had it stopped on divergence. That was not kept.
To ask the peers whether the new epoch has decided anything was only weighed: those that know may be down, or lie.

**What was done.** The command used to delete the file without a word. It now renames it, and says so, under `warning` with `--json`. There are two ways on, and neither loses anything:

- If the disk has not been put back since the node first had an order for that epoch, rename the file as the command says, before you start the node. It then votes at once. On seven real nodes, that confirmed with one such node of five, and with three of seven.
- If the node has logged `came too late`, and the committee has stopped, start the nodes that are down, or have the stewards draft a new order. With fewer than five intact it must accept a loss, but no block that any of its nodes has is given up.

**Tests.** `TestLong_RepeatingTheStepOnACrashedNodeChangesNothing` in `internal/node` is expected to fail.
The ways on are held by `TestLong_RepeatingTheStepOnACrashedNodeCanBeUndone` and `TestLong_ANewOrderLosesNothingAfterTheStepWasRepeatedOnACrashedNode` there, and the warning by `TestRepeatingRestoredOnAStoppedNodeThatWasInTimeSaysHowToUndoIt` in `e2e`.
