# What the fixes cost together

Each page in [bugs/](bugs) says what its own fix cost. This page compares 13a9591, before them, with 8cd8aa8, which has the fixes of bugs that were then known.
The fixes that second readers added later are not in it.

One idle 32-core virtual machine held seven nodes and the devices, with the checker on. The two versions took turns, three times each. No promise was broken, and no sync was unfinished.

    bin/tallyline-lab run workloads/reconnect.json --scale 0.05 --time-scale 0.05 --seed 9401
    bin/tallyline-lab run workloads/crowd.json --scale 0.06 --time-scale 0.05 --seed 9401

Times are p99, in ms. CPU is a node's mean, in seconds, and memory is the largest node's peak, in MiB. Runs are listed in order.

| Workload | | Wait | Informed | CPU | Memory |
|---|---|---|---|---|---|
| `reconnect`: 10,000 full logs in 30 s, the burst's rate | Before | 214, 214, 222 | 347, 345, 349 | 75, 72, 72 | 498, 524, 525 |
| | After | 212, 214, 218 | 338, 345, 349 | 69, 72, 77 | 527, 526, 528 |
| `crowd`: 54,000 small logs in 15 s | Before | 218, 225, 260 | 268, 274, 332 | 22, 23, 24 | 257, 259, 264 |
| | After | 220, 220, 222 | 272, 271, 270 | 23, 23, 24 | 271, 270, 269 |

Waits and CPU did not change. A node takes about 10 MiB more on `crowd`, which has a sixteenth of the devices.
[The second fsync](bugs/102-intact-without-its-end.md) of each write of blocks does not show on this machine's disk, and would on a slow one.

## With the later fixes

The same runs again, of 13a9591 and 060b2217, which has the second readers' fixes too.

| Workload | | Wait | CPU | Memory |
|---|---|---|---|---|
| `reconnect` | Before | 213, 213, 230 | 74, 71, 69 | 522, 533, 520 |
| | After | 214, 214, 214 | 69, 71, 71 | 498, 526, 486 |
| `crowd` | Before | 218, 235, 222 | 22, 23, 23 | 260, 258, 263 |
| | After | 215, 221, 223 | 21, 22, 23 | 270, 269, 268 |

Again only the memory on `crowd` changed. The lab's spends leave out [the time of their grant](bugs/390-an-old-payment-under-a-later-grant.md), so these runs do not show the 9 bytes that it adds to a typed payment.

## With recalls and the pause after idle blocks

The same runs a third time, of 13a9591 and a0af2978.

| Workload | | Wait | CPU | Memory |
|---|---|---|---|---|
| `reconnect` | Before | 213, 216, 215 | 72, 73, 75 | 523, 518, 523 |
| | After | 218, 214, 215 | 76, 72, 75 | 524, 523, 524 |
| `crowd` | Before | 222, 222, 252 | 23, 23, 23 | 260, 266, 262 |
| | After | 248, 224, 229 | 24, 23, 23 | 271, 275, 269 |

No promise was broken. The machine as a whole, with the devices and the checker, used 4.8% more processor time.

## With origins, and the testers' fixes

The same runs a fourth time, of 13a9591 and ad587433. Our filter of the output lost the waits, so this says nothing of them.

| Workload | | CPU | Memory | Bytes of disk a spend |
|---|---|---|---|---|
| `reconnect` | Before | 71, 69, 69 | 521, 495, 525 | 18.0 |
| | After | 71, 69, 82 | 497, 527, 512 | 18.3, 18.3, 19.2 |
| `crowd` | Before | 22, 23, 23 | 264, 260, 259 | 334 |
| | After | 22, 22, 20 | 276, 278, 315 | 347, 346, 340 |

Every run exited 0. During the last one of ad587433 the machine waited 998 s for its host's processors, and in the others at most 31 s, so that one is not to be compared.

## With all the fixes

The same runs a fifth time, of 13a9591 and 7f668970.

| Workload | | Wait | CPU | Memory | Bytes of disk a spend |
|---|---|---|---|---|---|
| `reconnect` | Before | 216, 215, 368 | 72, 75, 72 | 521, 527, 523 | 18.1 |
| | After | 213, 214, 231 | 69, 77, 79 | 529, 533, 527 | 18.3 |
| `crowd` | Before | 216, 222, 432 | 21, 22, 22 | 262, 262, 260 | 334 |
| | After | 253, 450, 220 | 24, 22, 21 | 276, 284, 280 | 346 |

No promise was broken. The host was busy: the machine waited over 400 s for its processors in the third run before and the second after, and 35 to 138 s in the others. So the waits show no change that we can tell from that.
A node takes about 18 MiB more on `crowd`, and 4% more disk. The machine as a whole, with the devices and the checker, used 6% more processor time.

## Refusals

On a made-up trace of 55,899 payments, the device in hand refused 8.43% of the affordable ones, before the fixes and after them all, up to 060b2217. Town, market and remote were each unchanged too.

    bin/tallyline-lab trace trade.csv --members 12500 --days 80 --seed 7
    bin/tallyline-lab trade trade.csv --seed 7

## Not measured

The whole burst has been run since the fixes only [under faults](bugs/606-the-burst-under-faults.md), and [with floods and two liars](checks-after-the-fixes.md#the-whole-burst-floods-and-two-liars-together). Two fixes add to its load: [a lost quorum makes devices upload more](bugs/205-a-stranger-in-the-queue.md), and [tills read the list of barred devices in a rush](bugs/460-a-waiting-receipt-hides-a-bar.md).
