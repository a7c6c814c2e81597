Status: fixed

Found by: the soak, seed 9300047.

# 630: The lab withholds a closing sync, and then blames the committee

**How it showed.** `tallyline-lab soak --seed 9300047`, at a9df3ce, failed on a machine of 32 cores whose load was about 430. The other 59 seeds of that sweep passed. It had two complaints:

- "eventually_confirmed, broken 42 times: node3: device 72 saved up to entry 7, and is confirmed up to 0"
- "eventually_confirmed: 28 network actions of honest devices were unfinished 2m0s after the last round"

We did not run the seed again. What follows is from the run's record, logs and archives.

## Nothing was lost, and the committee did not halt

- The seven archives of blocks are the same byte for byte. One was audited, and passed: 207 blocks with 2,701 spends. The check found no other promise broken.
- No block was decided from about 13:18:55 to 13:19:11. The workload killed three nodes from 13:18:57 to 13:19:02, and wiped one and put another back to an old disk. The wiped node had caught up by 13:19:08.
- From then on, blocks' times are at most 4.6 s apart, and no node logged an error after 13:19:12.
- The only errors that honest devices' actions ended with were 28 of the lab's deadline passing. None was `over_budget`. The record does not keep a `busy` or `unavailable` that the client got past by itself, so we cannot say how many there were.

## The first complaint is the lab's fault

The 42 are six devices at seven nodes. None of the six made any attempt to sync after it had saved the spends, so no node ever saw them. The lab's time ran out at 13:21:05.8.

| Device | Saved up to | Confirmed up to | Its last network action ended, and it spent, at |
|---|---|---|---|
| 72 | 7 | 0 | 13:19:23.9 |
| 95 | 5 | 0 | 13:19:26.3 |
| 353 | 6 | 0 | 13:19:41.9 |
| 257 | 2 | 0 | 13:19:45.5 |
| 78 | 5 | 0 | 13:19:45.7 |
| 220 | 7 | 2 | 13:20:32.1 |

**The cause.** `fleet.run` gives closing syncs when the last round falls due, but not to a device that is still in a round. Such a device gets one only once the rounds of *all* devices in its process have ended.
Others' rounds lasted until the deadline, so these six closing syncs began with no time left. The report counts exactly six as unfinished. Device 72 had stood idle for 102 s, while the committee answered others.

This can fail a run wrongly, but cannot pass one wrongly.

## The second complaint is true: the run was too slow

Six of the 28 are those closing syncs. The other 22 belong to 16 devices that were still at work, and they would have failed the run by themselves.
Fourteen were about 30 s into a `replay`, which sends a device's commands again one at a time, and had had 25 to 34 answers in it. Two were in a sync. Each of the 16 had been answered within about 0.3 s of the deadline,
or had only just begun that sync. None had a spend that was not confirmed.

A device runs its actions in turn, and those of 20 s had queued up. After 13:19:12 an honest device at work waited 2.3 s for its next answer at the median, 6.6 s at the 99th percentile, and 12.4 s at most.
This seed's grants last 4 s, so many expired on their way and were asked for again.

**Why it was slow is not wholly shown.** These point to the machine:

| | In the run | On a copy of the same disks, with the same programs, at a load of 10 |
|---|---|---|
| From one empty block to the next, once the devices had stopped; the heartbeat is 0.2 s | 0.6 s on average, and up to 1.8 s | 0.21 s |
| Checking the record | 26 s | 0.8 s |

Each node used about 11 s of processor time in some 150 s. But the run kept no measure of how long its processes waited for a core or for the disk, so the record cannot rule out that the system added to the delay.

## The fix

Once the last round has fallen due, a device makes its closing sync as soon as its own rounds have ended. The deadline, the limit on closing syncs at once and the number that each device may make are as they were:
one if it was still in a round, and otherwise two. Only the moment changes, and some closing syncs now compete with others' rounds. It would not have made this run pass, since the second complaint was true of it.

**Test.** `TestAClosingSyncDoesNotWaitForAnotherDevicesRound`, in `lab/fleet`, which was expected to fail and is otherwise unchanged. It runs on a simulated clock, with no network.

**Cost.** None. It changes when a fault test acts, so it needs a second reader.

**Second reader.** Read only. The deadline and the limit on closing syncs at once are as they were, and no device gets more syncs than before.
