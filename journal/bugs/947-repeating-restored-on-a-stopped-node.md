Status: fixed

Found by: the model that attacked the fix of 778, and a model that saw that the runbook had been given an exception for it.

# 947: Repeating `recover --restored` on a stopped node makes it sit out

**Fixed by [the restart](../restart.md).** Saying that a disk was put back is now a command of its own, and no step of the recovery. Repeating the steps changes nothing. `TestLong_RepeatingEveryStepAfterARecoveryChangesNothing` in `internal/node` holds it. The rest of this page describes the recovery that was replaced.

This is what is left of [778](778-repeating-step-2.md). The runbook promises that any step of a recovery can be repeated. It costs a halt, and no wrong answer.

**How it shows.** A node has been through a recovery, and is stopped. Its operator repeats step 2 with `--restored`. The command fails with `superseded`, and names a file to remove if this was only a repeat.
If the node is started with that file, it sits out a few blocks. With three such nodes nothing is confirmed until the stewards accept a loss, although nothing is lost.
For the same reason, such a repeat during the recovery makes a stopped node forget that it was [in time](955-a-used-order-on-a-rebuilt-machine.md). If the recovery ends before it is back, it sits out too ([913](913-a-crash-and-a-repeated-step.md)).

**Why it cannot be fixed without a fork.** Take two stories. In both, a recovery ends, all the nodes stop, and their disks are copied, as step 3 advises.

1. Every operator repeats step 2, and starts their node.
2. The nodes start, and confirm a payment. They then go back to those copies. Every operator gives the same order with `--restored`, and starts their node.

The disks, the commands and all that the nodes tell each other are the same, byte for byte. The promise needs them to confirm in the first story. If they do in the second, they reverse a confirmation, although every operator said that the disk was old.
The runbook forbids that use of an order, but operators can make the mistake, as in [750](750-a-stale-draft-restarts-a-forgetful-committee.md) and [777](777-the-same-order-again.md). A fork is worse than a halt, so the nodes sit out in both.

**What was tried.** A used order was made to change nothing on a stopped node too. This bug's test then passed, and `TestLong_ARestoredDiskCountsAsOldWhateverItsOrderDoes` failed.
In the second story, four real nodes confirmed a new block 13 while a device held the certificate of block 19. That was not kept. These were only weighed:

| Idea | Why not |
|---|---|
| Keep a counter outside `data/`, or look at the files' inodes and times | A snapshot of the whole disk brings those back too. |
| Ask the peers | In the second story they have gone back as well. With fewer put back, those that know may be down, or lie. |
| Refuse, and write nothing | That is the trial above, once a script or a reboot starts the node. |
| Have the node refuse to start until its operator chooses | The repeat would still stop the committee. |

**Until then.** If the disk has not been put back again, remove the file that the command names before you start the node. A repeat on a running node, or without `--restored`, changes nothing.

**Test.** `TestLong_RepeatingAnOrderOnStoppedNodesChangesNothing` in `internal/node`, expected to fail.
