# Catching up under load

## The problem

With the committee's cores full, a node that had been away [never voted again](bugs/4220-a-busy-node-took-its-own-delay-for-a-queue.md), and an emptied one [got its history only after the load](bugs/4221-an-emptied-nodes-history-waited-out-the-burst.md).
A tester logged the uplink's controller. Its probes found 10 to 48 ms of queue on loopback, against a target of 20, and the spare rate fell from 5.3 MB/s to 128 KiB/s.
[Thin links](thin-links.md) had said that "a busy processor can only push a node back to its windows", and took that to be harmless. The windows of messages were [widened](one-visit.md) when it proved not to be, and those of replies were not.

All the runs below are single ones, on 14 cores of a 32-core machine whose load from other work was 70 to 130. So they show what is possible, and cannot rank options that are close.

## Telling a queue from a busy processor

| Option | |
|---|---|
| Widen the windows of replies to 100 ms of the proven rate | The tester's trial voted in 10 s. But each greedy liar could then keep 100 ms in a thin line's queue, and the controller would still be wrong. |
| Delete the controller, and size all windows by the proven rate | Not built. A window that holds the rate for the distance plus 20 ms shrinks whenever acknowledgements are later than that, which is the same bug. A larger one is a standing queue. |
| The kernel's round trip, from `TCP_INFO` | Not built. It ends at the first proxy or tunnel that terminates TCP, as the lab's wires do, so it would not see their thin lines. |
| `TCP_INFO`'s time since data last came | Not built. It counts in ticks of up to 10 ms, and the controller acts on 5. |
| Raise the target by the node's own lateness | Not built. It misses the peers' lateness, and lets a real queue grow on a busy node. |
| **Each end takes off the time since its kernel stamped the packet** | It is exact, sees through proxies, and changes nothing on an idle node. A liar can misstate only its own round trip, as it always could. |

With that, a busy node's probes showed 0.2 to 13 ms of queue while it was itself 12 to 87 ms late, and the rate stayed at 17 MB/s. What is left of the queue is the lab's wires, which wait for processors too.

Reading showed a second fault behind the first. The pace let 5 ms of its rate leave at once, so a node that woke every 30 ms could send a sixth of it. The rate grows only while half of it is used, so it would have stayed where it was. The burst now follows the lateness that the stamps show. We did not measure the two changes apart.

We kept the widening of the windows of messages. Peers of earlier releases do not say how long they held a probe, and we could not run the federation without it.

| Seven nodes 30 ms apart, each at 90% of one core | Before | After |
|---|---|---|
| Away for 20 s | over 400 blocks behind after 45 s | votes in 12 s |
| Away for 60 s | | 22 s with the stamps alone, and 18 s with everything |
| Emptied | 1,179 behind after 300 s | 8 s |
| All seven restarted in turn, 14 s apart | | 4 to 8 s each, and no 2 s had fewer than five blocks |

Two greedy liars on lines of 50 Mbit/s left a p99 of 337 and 358 ms before, and 349 and 379 ms after, in alternate runs of `BenchmarkConsensus/liars50-greedy`. That machine was too busy to say whether the difference is real.

The returning node now uses 97% of its core: 28% to decode and hash blocks, 19% to apply them, 15% to move its growing heap to huge pages, and 10% for checkpoints.

## Asking different peers

A peer's uplink may really be full, or the peer may be of an earlier release, as most are during an upgrade.

| Option | |
|---|---|
| Ask the next peer for the next span | Not built. A span of 15 MB still takes 30 s at 0.5 MB/s, in which the committee makes 48 MB. The node would never draw level. |
| Smaller spans, on a new topic | Not built. Earlier releases would not serve it. |
| Blocks whose hashes f+1 peers agree on, as for mending | Not built. Every peer would read every block, and each megabyte takes two more round trips. |
| **Share out a slow span's blocks, and check the whole against its certificate** | It uses a topic that every release serves. The first reply stays in the race, so a liar that spoils the whole costs no time, and the true span then shows who it was. |

On virtual time, with peers that send 256 KiB/s each, a span comes over twice as fast as from one of them, also when two are silent.
One run with six real nodes of release 4 showed nothing. Other work left the nodes under half of their cores, the committee itself nearly stopped, and the returning node had not voted after 45 s.

## History

These runs are `workloads/reconnect.json` at a fifth of its size and length, with one slow liar, and a node emptied halfway. The lab waits two minutes after the load for that node's history.

| Build | Recent history | Whole archive | Whole index | The check |
|---|---|---|---|---|
| The stamps alone | 130 s after its start | 176 s | not by the end | failed |
| Rests as long as a step, and the line gauged again | 138 s | 151 s | 161 s | held, but only since the load ran 38 s late |
| Blocks beside the excerpts | 80 s | 71 s | 81 s | held, 19 s after the load |

We first blamed the rests of 20 s alone. But the first run took 65 s over its excerpts and 46 s over its blocks after the rush had ended, at the least pace. In the second the gauges raised the pace from 2.6 to 25 MB/s, and showed the rest: there were some 110 excerpts of 4 MiB, and the blocks then took 13 s.
[Recent history](recent-history.md) had assumed that a posting is a small part of its block. That holds for everyday syncs, and not for packed logs of 500 payments.

To time a reply from its first byte would gauge the line better. We did not, since bytes that have gathered in the kernel would then seem to come at any speed, and a liar can arrange that.

`make outside-rebuilt SEED=5400702` now holds, at a load of over 100. The three nodes that we timed had their archives in 43 to 82 s.

The whole burst was not run again. It has five times the data in five times as long, but the same two minutes at the end, so its margin is thinner.

## What this is not the cause of

[Bug 2075](bugs/2075-a-stall-a-far-node-and-a-jam.md) and [bug 972](bugs/972-a-network-slower-than-the-limits.md) show on virtual time, where no processor is ever busy, and their tests fail as before.
