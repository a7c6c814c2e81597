Status: fixed

Found by: the model that attacked the fix of 750, at a2a25480.

# 955: A used order to recover could fork the ledger, on machines that had lost all record of it

This was what was left of [777](777-the-same-order-again.md). It took more lost disks than are promised for, and a used order that came back.

**How it showed.** An order began epoch 1, and a payment was confirmed. Three machines were then rebuilt from their keys, or from backups or snapshots made before they voted in that epoch, so they had no record of that order in `used-orders/`.
They were given the same order, and reached only nodes that had nothing later than the handover. They voted at once, and the payment was gone.

**Cause.** A node whose archive was not intact took a handover that named its order as proof that it was new to that epoch. But take two stories. In one, it was empty during the recovery, and gets the order late.
In the other, it voted, and has lost everything since. Its disk, the order and all that its peers say can be the same in both. So it must refuse both.

**Fix.** Such a node now votes at once only if it was also **in time** (`timely.go`). It asks its peers whether they are still recovering from the order's epoch, and know no handover. It needs a yes from:

| The order | Who | Why that is enough |
|---|---|---|
| plain | 2f+1 nodes whose archives are intact | f+1 of them are honest, and had not voted in the next epoch when this node already had its present disk. So nothing had been decided there, however many others have forgotten. |
| accepts a loss | every node that it names | The stewards have given up whatever none of those has. One that knows the handover never says yes. |

Each answer signs a number that the running process has just drawn, so no disk brings one back, and any peer may pass it on ([912](912-one-broken-link-stops-a-recovery.md)). Under an order that accepts a loss, the node votes for no history until it has them, so a node that the order names is not left behind by it.
It then writes an empty file in `data/recovery/`, so that it may crash. That goes with the order, before the node's first vote. `recover --restored` takes it away, unless that only repeats the step while the node that wrote it still runs ([915](915-a-snapshot-that-starts-by-itself.md)).
A node that was not in time logs `came too late`, and sits out as any emptied node does. Nothing that is signed has changed.

**What was weighed.**

| Idea | Why not |
|---|---|
| Hear any 2f peers that know no handover | It was tried, and passed this bug's test in one run of two: peers that have forgotten too know no handover either. |
| Let a late node vote if 2f intact peers answer | It would have kept the old test of a late order. But f liars and f honest nodes that lag can give those answers. |
| Have the handover commit to a random number from each such node | It shows the same, that the voters were still recovering after this disk was made, and changes the block. It leaves 943 open too. |
| Keep the proof in memory only | A crash as the recovery ends would then stop the committee, and the runbook lets nodes crash throughout. It would not stop a snapshot from a moment later. |
| Have the stewards sign such numbers | See [943](943-a-used-order-accepts-a-second-loss.md). |

**Tests.** These fail without the fix, all in `internal/node`: `TestLong_AnOrderThatWasUsedLetsNoNodeVoteThatKeptOnlyItsKey`, `TestLong_AUsedOrderThatAcceptsALossLetsNoRebuiltNodeVote`,
`TestLong_AUsedOrderLetsNoRebuiltNodeVoteThoughItsPeersSayTheyAreIntact` and `TestLong_ASnapshotFromDuringTheRecoveryIsNotInTimeOnceItIsPutBack`.
`TestLong_ARestoredNodeThatWasInTimeVotesThoughItCrashedAndItsStepWasRepeated` and `TestLong_AnEmptyNodeThatGetsTheOrderLateVotesOnceTheOthersHaveGoneOn` hold what must still work. The model has no engine, so it does not cover this.

**Two tests were changed.** Each had an empty node, down for the whole recovery, vote at once with one of four nodes dead. The third test above shows a node the same things after it has voted.

- The test of a late copy of the order is now `TestLong_AnEmptyNodeThatGetsTheOrderLateIsBroughtBackByANewOne`. It has the same faults. It requires the node to sit out and say why, and a new order to bring back confirmations with the dead node still dead.
- In `TestAnyOrderOfTheRecoveryBringsBackAnEmptyNode`, the empty node now runs for a moment while the recovery is under way. What it requires is the same.

**Cost.** Availability. An empty or restored node that comes late counts as a fault until the others have decided a few blocks. If that makes more than two of seven, nothing is confirmed until a node returns or the stewards order again.
Under a plain order a node can be late by a moment, and liars can make it so by not answering. An operator who repeats `--restored` on a stopped node as the recovery ends can make it late too ([913](913-a-crash-and-a-repeated-step.md)).
A node that was in time, but had only an order that lost, can no longer be brought back by giving it the one that won ([916](916-the-winning-order-comes-too-late.md)). There is one more topic between peers.

**What is left.** An order that accepts a loss can itself be carried out again: [943](943-a-used-order-accepts-a-second-loss.md).
And a snapshot that is started without `--restored` is believed, whenever it was taken, since it is the same as a crash: [140](140-an-old-disk-with-no-witness-in-reach.md). Giving the flag while it runs helps only until it has heard of the handover ([915](915-a-snapshot-that-starts-by-itself.md)).

**Tester.** On seven real nodes, a used order on three rebuilt machines forked the ledger before the fix and gave no wrong answer after it, in three stories and with snapshots from during the recovery; its tests fail without it. Over fifty recoveries in random orders, with delays, crashes, pauses and repeats, all ended with the right balance, but aimed runs found halts that are new: one broken link ([912](912-one-broken-link-stops-a-recovery.md)), a crash and a repeat of `--restored` ([913](913-a-crash-and-a-repeated-step.md)), empty nodes that are given the winning order afterwards, as the runbook tells ([916](916-the-winning-order-comes-too-late.md)), and the recorded cost, two late nodes and one down. Each is a lesser harm than the fork, since nothing was lost or answered wrongly; a snapshot from during the recovery that starts before it gets `--restored` still forks ([915](915-a-snapshot-that-starts-by-itself.md)).
Both changed tests were wrong in the same way: each required a node to vote on evidence that a rebuilt one can also be shown, after it has voted, by one liar and one node that lags. The test of a late order keeps its faults and is stricter on safety, but now gets its confirmation only from a second order, as any safe test must; the other has an easier story with the same checks, and still fails when 779's fix is taken out.
