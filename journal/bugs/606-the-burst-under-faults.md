Status: fixed

Found by: the review of 13a9591, with the burst under faults, seed 7400002.

# 606: The whole burst under faults failed on a busy machine

**No fault was found in the system, and no node or client was changed.** The run plays 200,000 devices beside the committee, against a limit of 120 s by the clock, so it needs a machine to itself. On a starved one it still fails.
All that was mended is the lab's report, which now says when the machine was short of processors, and a stale sentence in [the journal](../shared-lines.md). The first two failures left no record, so their cause is inferred from smaller runs.

**How it showed.** At 13a9591 this run failed twice while other work kept the machine busy. At its true rate a fifth of the receipts were not settled in time, and at 2.5 times that rate 68,346 syncs were unfinished too.
With the machine to itself it passed, with 16 s of its 120 to spare, and again at 30f4fbb with 15.

    bin/tallyline-lab run workloads/reconnect.json --seed 7400002 --fault '{"do":["lie-split"],"at":0,"nodes":[6]}' \
      --fault '{"do":["kill"],"at":60,"for":20}' --fault '{"do":["old-disk"],"at":150,"nodes":[2],"for":20}' \
      --fault '{"do":["pause"],"at":300,"nodes":[0,1,3],"for":40}' --fault '{"do":["partition"],"at":420,"nodes":[0,4,5],"for":40}'

**Cause.** The lab's own processes, which play the devices, were short of processors, and its report did not say so. We have no record of the first two failures, so this rests on making both kinds again.

Each row is one run of that command at b86bf32, with `--scale 0.05 --time-scale 0.4`, on a busy machine. The build also logged each sync and each block. The last round is at 240 s, and the partition lasts from 168 to 184 s.

| Who was kept short, with `taskset` | The last receipt, after the last round | Broken |
|---|---|---|
| Nobody much: nodes and 16 processes of devices shared four cores | 98 s | nothing |
| **The nodes:** from 172 s all seven shared one core, and kept it full. They had been using 1.7. | 97 s | nothing |
| **The devices:** from 168 s they had half a core. They had been using 0.7. | 13,999 unsettled when the lab stopped | `receipts_settle` |
| **Both:** two processes of devices got about 0.4 of a core on average, and the nodes 0.8, on two that they shared with other work | 84% unsettled when it stopped | that, and `eventually_confirmed`: 35% of the syncs were unfinished |

- **Nodes that were short only slowed down.** On their one core they served 170 to 230 syncs a second after the partition, where they had served about 120 before it, and had cleared the backlog by the last round. Much slower nodes would of course miss the 120 s.
- **Devices that are short fall behind a committee that is keeping up.** In the third row the nodes made 25 blocks a second, while the median sync took 12 to 25 s. The last payers got through after 260 s, so the rush ended late.
- **Then they collapse.** Thousands of devices take turns in one process, and each takes its own wait for a slow node, and calls more. In the last row a device made 42 connections, not 8, and connecting took about half of the devices' time (profiled together with another starved run).
  A node that we looked at meanwhile had no backlog, and used 3% of a core. A real device has a processor of its own.
- None of the four broke any other promise.

**The 15 s are not what the faults left over.** A payee comes back within 100 s, and a rush ends 4 s after its last payer. So the last receipt settles after 105 s [with no fault too](../../docs/performance.md).
A run fails if payers are still queueing some 16 s after its last round, whoever is slow. Returning sooner would add to the load: payees' returns are already four syncs in five.

**Waste that we looked for,** in the first two rows:

- A stall ends the rush for a moment, so payees might hand in what their payers are about to bring. None was handed in between the first ten seconds and the last round.
- One command in eight was ordered a second time, as a device that waits asks f more nodes. That rose to between a fifth and a half just after a quorum returned, and fell back within 20 s.
- A device that is refused tries again every 2 to 4 s. During the partition, that raised what the devices used from 0.6 of a core to about 0.9, which is why a lab that is nearly full goes under at a fault. We left it: it is what makes the way back quick.

**Fix.** Nothing in a node or a client changed, nor any limit of the run. The lab now measures how long its devices and its nodes waited for a processor (`starved_s`), and says so if that was longer than they ran.
That excuses nothing: **such a run can still fail**, and is then reported as broken. The note came in all four rows, so it says that times are in doubt, and not who was slowest.

**Tests.** `TestLong_AStarvedRunLosesNothingAndSaysThatItWasStarved` puts a committee with a liar, and 300 devices, on one processor, and takes the quorum away. Every spend and receipt must settle, and the report must have both notes. Only the notes were missing before.
It is too small for a rush, or for the collapse. `TestOnlyThoseWhoWaitedLongerThanTheyRanAreCalledStarved` holds the threshold, and `TestAStalledCommitteeIsNotBuriedInCopies` already counted a waiting device's uploads.

**Cost.** The report has two more keys.

**What failed on the way.** Four more runs starved nodes and devices alike, with about a core or less for them all. They came almost to a halt, and we stopped them unchecked. Two of them were the only ones at the true rate.

**Second reader.** We held the table against the four runs' reports and traces. The third row shows the cause: the committee kept up, all but one of the 5,026,600 spends were confirmed, and payees had yet to hear of it.
The last row had been put down to the devices alone, but its nodes waited for a processor 15 times as long as they ran, so it cannot tell the two apart.
No run had shown that such a collapse ends. So we made the same run once at f01ae1b, on six busy cores, and from 100 to 200 s kept the nodes and eight processes of devices to one of them, through the pause and the partition.
Syncs waited up to 116 s. Once the cores were back the backlog cleared with no help: every sync finished, every receipt settled, the last 98 s after the last round, and no promise was broken.
So starving cost time, and no right answer. Both tests passed. The report's note does not say who was slowest, and the check still calls a late receipt a broken promise.
