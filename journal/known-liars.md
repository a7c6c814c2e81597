# Waiting less for liars

## The problem

At the burst's rate, on 2 cores and 100 Mbit/s, any two liars should leave a p99 wait of at most 1 s. [The tempo](tempo.md) had left three cases above that:
`lie-slow`, `lie-split`, and `lie-flood`, `lie-withhold` and `lie-greedy` together, which this page calls the three.

Two devices in seven ask a liar first. Against a slow one, a device spends 150 ms shaking hands, 350 ms being patient, and 200 ms reaching the next node.
So that node must confirm 96% of syncs within 300 ms, where it usually takes 200. In a run of 30 s, stalls of one second in all decide the result.

We printed each block's round, proposer and lanes, and how long the node waited for its bundles. That showed these faults.

- A flood was found to be rubbish only once a block had it. Relaying its first 750 KB held two honest nodes up for 1.2 s.
- A known liar's lane still earned 250 KB every four seconds, and each such bundle stopped a block for 300 ms.
- A known liar's turn was skipped, but all waited out its round. An honest node that had missed one turn could take its place among the f that are skipped.
- A greedy liar left three large replies unread. The node then read 170 MB a second from its archive, only to refuse it.
- The greedy liar's replies kept a queue on every uplink, so a step of voting took 25 to 35 ms in place of 19.

## Each step

These are p99 waits in ms, from `bench/run.sh` with a new seed each time. Three cases ran at once on an otherwise idle 32-core machine, and no promise was broken.
Each row adds to the one above. The first two rows were run in turn, and so were the next two.

| | `lie-slow` | `lie-split` | The three | Their median |
|---|---|---|---|---|
| Before (2262f64c) | 1,220, 1,045, 1,133 | 1,105, 1,035, 992 | 1,361, 1,098, 2,186 | 515 to 607 |
| Leap over a known liar's turn, relay nothing of its lane, and make no reply in vain | 1,125, 1,105, 1,144 | 1,036, 975, 1,112 | 2,450, 1,054, 1,050 | 492 to 537 |
| Answer a copy of a sync from memory. Devices had also become patient with a laden committee. | 2,828, 1,694, 1,709 | 2,642, 985, 949 | 5,279, 1,809, 2,887 | 488 to 515 |
| Check one sync of a large bundle as it arrives, and give known liars 2 MiB/s of replies | 1,711, 1,706, 1,743 | 1,099, 951, 1,037 | 1,706, 1,708, 2,439 | 405 to 421 |
| Stop waiting in a round that has failed, skip a tardy proposer for 40 s, and take 128 commands to be laden (f48c9762) | 979, **1,058**, 986 | 958, 948, **5,239** | 974, 962, 957 | 408 to 422 |

**Two of those last nine runs miss the target.** In the worse one (seed 66412) the median was as usual, and the longest wait was 11.4 s. We have not found its cause.

The third row was a surprise. One block that came 0.4 s late made every node say that it was laden, and its devices then gave a slow liar 800 ms more. Answering copies from memory cut the bytes between nodes by 7% under `lie-slow`.

Checking bundles early made one thing worse, which the last row mends. The nodes from which a liar withheld its bundles had not caught it, so they waited half a second in rounds that the others had left.

## Measured again

We tried to bring that run back, and could not. These are p99 waits in ms, on one 32-core machine, and no promise was broken.

| | `lie-slow` | `lie-split` | The three |
|---|---|---|---|
| 8c18c99c, up to four cases at once, seeds 77411 to 77413 | 1,241, 1,531, 1,116 | 1,358, 1,300, 1,225 | 1,007, 973, 1,070 |
| The same, with seed 66412 each time | | 1,236, 1,104, 1,034 | |
| The same, seeds 77421 to 77423 and 77431 to 77433 | | 945, 943, 966; 992, 1,230, 1,066 | |
| f48c9762, two at once, seeds 77501 to 77503 | 1,599, 983, 968 | 1,226, 921, 922 | |
| 25211250, in turn with the row above | 1,002, 1,158, 950 | 1,180, 1,560, 917 | |

The host was busy during the first run of each of the last two rows. So the target is met only narrowly, and only when nothing else wants the processors. Three runs cannot show whether the later code is worse.

Two of its `lie-split` runs had a longest wait of 3.0 and 3.1 s, where 1.1 to 2.0 is usual. The honest nodes' logs warned only of the equivocation.
Fourteen more runs, at an eighth of the rate on two busy cores, had longest waits of 2.1 to 3.9 s. None of these 32 runs of `lie-split` came near 11.4 s, so the seed does not decide it. We changed nothing.

Beside the first three rows, `far-apart` gave 1,781, 1,724 and 2,082 ms, and `one-far` 1,562, 1,551 and 1,653. `slow-disks` gave 2,522, 2,542 and 2,542, and `slowest-disks` 12,357, 12,361 and 12,370.

## What we did not do

| Option | Why not |
|---|---|
| Skip a node whose votes come 80 ms late, and not 150 | It would beat the lab's liar, which holds votes for 120 ms, and no liar that knew the rule. |
| Skip a proposer after one late turn | An honest node is late now and then. |
| Have the device shake hands with the next nodes while it is still patient | A healthy answer takes up to 305 of those 350 ms, so it saves 50 ms or triples the connections. |
| Propose a bundle before 2f+1 nodes have announced it | It saves about 20 ms by arithmetic, and lets a liar make every node fetch. |

The early check finds only false syncs. A liar that floods with true ones, such as replays, is not caught, and has only the older limits on [relayed lanes](thin-links.md) against it. The lab has no such liar.
