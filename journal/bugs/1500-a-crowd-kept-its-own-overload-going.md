Status: open

Found by: the whole federation on separate machines, at d2daf9ed.

# 1500: A crowd kept its own overload going

**How it showed.** The committee fell to about 1,300 syncs a second in the first wave, with consensus idle, and did not recover.

**Cause.** Devices replaced at once each node that hung up. A full door closed devices between their refill and their read, and gave seats that the next caller took away.

**Mended in part.** Devices back off, and the door lets a sync finish and keeps the seats that it gives. Both waves of the whole federation are now served.

**Still open.** When the rush ends, some 700,000 payees return, and most have no seat. They fill the nodes' listen queues, and many are sent away, so receipts are still unsettled two minutes later: 1.9% at c305d166, and 13% at d92774d5.
The nodes had 20,000 descriptors each. [Storms of connections](../storms.md#those-changes-helped-the-waves-and-made-the-end-worse) has the runs, and what to build next.

[Runs on one machine](../payees-on-one-machine.md) have since found one cause, which is fixed: [2004](2004-payees-rested-while-the-nodes-stood-idle.md). It cannot be the only one at full size, where the queues stayed full, and the whole federation has not been run again. Those runs also show what is left:

- A payee finds a place in a queue only by chance. In a model, the last one reads after two minutes if the crowd is over about 90 s of work, or 70 to 80 s while nodes are silent.
- Nodes that are far too small for a rush answer a tenth of the reads that they could, and leave refills unfinished too. Pacing the door after the rush did not help.

**The second is worse than in release 2.0.0,** as a model that tested the operator's tools found. With seven nodes and their devices on four cores, [c82abb43 jams from about 8,000 payees, and the release from 12,000 to 15,000](../payees-on-one-machine.md#release-200-clears-a-rush-that-c82abb43-does-not).
Devices make about three quarters more connections during the rush, mostly because a node with no forecast of its end asks payees back within 2 to 20 s. Asking them back later removed about 70% of the extra ones, but was not run to the end, and is not in the code.
On [three tenths of the federation](../the-main-job-under-faults.md), c82abb43 does much better than the release.

**Since [one visit](../one-visit.md),** there are no seats, and no crowd at the end of a rush. The figures above are of the design before it.
Payees that have been put off can still fill the nodes' doors when they return. In the model, with 100 s of work and two nodes silent, the last one read after more than two minutes in 9 of 48 crowds, and after 132 s at worst.
On [the whole federation at a6f840cf](../the-whole-federation.md), they came back 4.57 million times and kept the listen queues full for over five minutes. Refills waited behind them, and 99% were informed only after 237 s. The host had taken half of three nodes' cores in the first wave.

**Since [returns earn room](../room-for-returns.md),** that jam ends, and the model's last payee reads after 101 s in all 60 crowds. What is still open is that an overload costs more than its own time. The slowest refill of the whole federation took 107 s, and one-core nodes need 108 s more to settle an overload's receipts. In the model, whose full queues refuse callers, nodes finish 79% of their best rate.

**With the bound on liars restored** ([3811](3811-giving-way-outlasts-the-bound-on-liars.md)), the whole federation jammed for three minutes in each of three runs, and was informed in 66 to 95 s. Every promise was kept.

**Test.** `client/crowd_test.go`, `TestAFullDoorLetsADeviceFinishItsSyncButNotStayOn`, `TestSeatsGiveWayToNewcomersWhenDescriptorsRunShort` and `TestLong_PayeesWhomFiveNodesCouldServeWithinTwoMinutesAllReadInThatTime` cover what is mended. `TestAnOverloadCostsNodesNoMoreThanATenthOfTheirRate` is expected to fail, and `bench/overload.py` shows the same on real nodes.
