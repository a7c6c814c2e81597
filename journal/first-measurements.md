# The first measurements

These runs describe the first version, b47dd1c. Its lab's devices only handed over their logs, over TCP: they held no receipts and read nothing.
[Performance](../docs/performance.md) has the present figures.

The figure that matters is the wait of the slowest 1% of devices, from regaining signal to holding a verified confirmation.
It is only worth quoting beside the share of spends refused. [The lab](../docs/lab.md) says what in these runs is real.

| | Limit | Aim | Measured, on seven 8-core machines unless it says otherwise |
|---|---|---|---|
| The burst: 100 million spends in ten minutes | 1 s | 300 ms | **215 ms**; 379 in an earlier run |
| The same with a liar and a node killed; a slow liar; two killed | 3 s | 700 ms | 1,012; 1,047; 942 ms. **Misses the aim.** |
| The crowd: 900,000 small logs in five minutes; in one | 1 s | the same | 210 ms; 217 ms |
| The burst in 60 s; in 30 s | 2 s | the same | 213 ms (up to 1,001 in earlier runs); 445 ms |
| A vendor with half of all spends | 1.5 times everyone's | | 508 ms against 588 |
| All 200,000 devices in one second | no collapse | | steady at about 17,500 syncs a second; all done in 14 s |
| CPU for a spend, in the 60 s burst | 10 times the floor | 3 times | 5.3 to 5.5 times, on one machine. **Misses the aim.** |
| Disk for a spend | 40 bytes | 16 | 17 to 21. **Misses the aim.** |
| A node's memory | 3 GiB | 1.5 GiB | 1.0 GiB; 1.5 at worst, in overload |
| Restart after the burst; an empty node | 15 s; 5 min | 3 s; 60 s | 2.3 to 3.0 s; 15 to 16 s |

## On separate machines

Seven 8-core nodes and two to six 8-core machines of devices; 300,000 accounts and 900,000 devices; 50 ms links; TLS and fsync on.
The checker read every node's whole history after each run below. **No promise was broken and no spend was refused.**

"The last commit" is 5bcc30f, after which only tests, benchmarks and documents changed. These are **single runs**, each with a seed of its own, on virtual machines. Their processors differ by up to a factor of two,
their network takes some of their CPU, and an fsync takes under a millisecond. The runs of the last commit and of the baseline were on one
set of machines, at about the same time; the earlier ones were on another, which seemed slower. So a difference between those two groups is not all
ours. To repeat a row, follow [Many machines](../docs/lab.md#many-machines) with its workload, `--time-scale` and `--seed`, and do its kills
and lies by hand; `make bench` runs the same workloads on one machine.

Waits are in ms. CPU is the median node's, in seconds, and memory the largest, in MiB.

### The last commit against the baseline

| Workload | Commit | Seed | p50 | p99 | max | CPU | Memory | Disk, MiB |
|---|---|---|---|---|---|---|---|---|
| burst | baseline | 11510 | 189 | 203 | 928 | 591 | 1,323 | 2,411 |
| | 5bcc30f | 58313 | 188 | 215 | 1,040 | 325 | 949 | 1,649 |
| burst-with-faults | baseline | 38908 | 204 | 841 | 1,491 | 504 | 1,770 | 2,455 |
| | 5bcc30f | 46633 | 245 | 1,012 | 1,466 | 237 | 1,008 | 1,700 |
| crowd | baseline | 52819 | 197 | 222 | 704 | 468 | 1,211 | 967 |
| | 5bcc30f | 19633 | 189 | 210 | 708 | 242 | 1,030 | 622 |

At these rates **the wait is no better than the baseline's**, and with faults it was worse here, though better [on one machine](#against-the-baseline).
Three round trips of the device's own link are 150 ms of it. What the later work bought is half the CPU, a third less disk, and
[room at higher rates](ordering-digests.md).

With faults, the slowest 1% are probably the devices that tried the bad node first: a device waits 500 ms, plus the time that its upload would take on a
slow link, before it asks another. That is about 790 ms for 500 spends, and a sync takes 200 more. [Less patience costs slow links dearly](hedging.md).
The liar alone was enough for it; killing a node as well changed little.

![Waits and throughput over time in four runs](images/separate-machines.png)

The lab's pages for those: [the burst](runs/burst.html), [with faults](runs/burst-with-faults.html),
[all at once](runs/burst-at-once.html), [the quorum away](runs/burst-quorum-away.html).

### Faster, and with other faults

| Workload, time scale | Commit | Seed | p50 | p99 | max | CPU | Memory |
|---|---|---|---|---|---|---|---|
| burst, 1 | 8e7dbcb | 57784 | 211 | 379 | 956 | 497 | 938 |
| burst-with-faults, 1 | 8e7dbcb | 69895 | 258 | 1,007 | 1,646 | 417 | 1,014 |
| burst-slow-liar, 1 | 8e7dbcb | 9019 | 247 | 1,047 | 1,786 | 516 | 926 |
| burst-two-killed, 1 | 8e7dbcb | 46409 | 223 | 942 | 1,226 | 507 | 1,005 |
| burst, 0.1 | 30c163a | 40821 | 269 | 1,001 | 1,246 | 150 | 1,018 |
| | fcacc8e | 83438 | 252 | 972 | 1,229 | 134 | 1,020 |
| | 5bcc30f | 30365 | 191 | 213 | 698 | 77 | 959 |
| the same, nodes in three sites 40 ms apart | 2f67b23 | 78475 | 376 | 651 | 854 | 119 | 965 |
| burst, 0.05 | 30c163a | 43665 | 3,768 | 40,869 | 61,302 | 149 | 1,360 |
| | 2f67b23 | 61915 | 287 | 445 | 586 | 89 | 994 |
| crowd, 0.2 | 30c163a | 82160 | 312 | 659 | 975 | 190 | 1,188 |
| | 5bcc30f | 61171 | 194 | 217 | 321 | 113 | 1,083 |
| burst-one-vendor, 0.1: everyone | 2f67b23 | 95599 | 241 | 588 | 779 | 129 | 1,018 |
| the vendor's five devices | | | 239 | 508 | 568 | | |
| burst-at-once, 1 | 30c163a | 61902 | 20,890 | 56,152 | 68,256 | 206 | 1,443 |
| | 2f67b23 | 7184 | 8,979 | 17,108 | 20,385 | 103 | 1,520 |
| | 5bcc30f | 92118 | 5,538 | 10,723 | 13,670 | 59 | 1,285 |
| burst-quorum-away, 0.25: three nodes dead for 60 s | fcacc8e | 9514 | 236 | 66,904 | 78,825 | 228 | 1,497 |

We did not find why the 60 s burst had a p99 near a second in two runs out of three. When the quorum came back, the 80,000 devices that had
been waiting were served within about 13 s.

### Where it saturates

With everyone due at once, the last commit held about **17,500 syncs, or 8.7 million spends, a second** until the queue was empty: 52 times the
burst's rate. Half-second samples ran from about 14,500 to 19,700, after an early one of 29,000; so it holds 80% of its sustained rate, but not of that spike.
The lab gave signal to only about 51,000 devices at a time, for want of open files, and the others' waits counted while they queued.

A profile of one node then showed 4.4 of its 8 cores in use: 33% for signatures and hash chains, 16% for connections, 12% for the index and 7% for the ledger.
So it is not out of CPU. We think that the limit is the [pacing of new connections](cost-of-a-sync.md#past-saturation) and the 2,048 commands that a node
takes at a time, but did not raise them to see. Small syncs were not pushed beyond the crowd's 15,000 a second. On one machine, which
the devices share, throughput past saturation [fell to 72% or less](cost-of-a-sync.md#past-saturation) of the best.

### How cost grows

The burst in 60 s:

| | Commit | Seed | p50 | p99 | CPU | Memory | Bytes down, a sync |
|---|---|---|---|---|---|---|---|
| 4 nodes | 5bcc30f | 20678 | 194 | 228 | 87 | 940 | 1,273 |
| 7 nodes | 5bcc30f | 30365 | 191 | 213 | 77 | 959 | 1,402 |
| 10 nodes, on the earlier machines | fcacc8e | 75526 | 222 | 274 | 124 | 971 | 1,540 |
| 13 nodes | 5bcc30f | 37748 | 194 | 217 | 83 | 1,016 | 1,663 |
| 7 nodes, 3 million accounts and 9 million devices | 5bcc30f | 12092 | 198 | 228 | 104 | **4,870** | 1,403 |

A node's cost hardly depends on the committee's size, since each does all the work. Memory grows by about 500 bytes a device.
In first tries with 4 and 13 nodes we started the clock before the devices were ready, which gave p99s of 9.6 and 3.8 s; a first try with ten times the accounts was
ended before its check was.

Three bursts in a row (`burst-three-times`, scale 0.5, time scale 0.1, seed 25550, fcacc8e) had p50s of 218, 217 and 210 ms and p99s of 944, 466 and 924.
The third was no slower than the first.

### Coming back after the burst

| Commit | Killed: until it answers | Wiped: until all history is replayed and indexed |
|---|---|---|
| 30c163a | 6.0 s | 29.1 s |
| fcacc8e | 3.0 s | 15.7 s |
| 5bcc30f | 2.3 s | 14.5 s |

### Ten thousand processes

`ten-thousand-devices` with `shard --processes`, at fcacc8e and seed 45470: each device a process with its own files, on 100 one-core machines and one more, with the nodes in three
sites 40 ms apart. At the burst's rate the p50 was 417 ms, the p99 713 and the longest wait 1,454.

A device's process had 9 MiB of its own, and 39 MiB with the program that it shares; much of that is the lab's. It used 9 ms of CPU in the timed part. So each of 1,000 machines with
900 devices would need about 8 GiB and one core, and some five minutes to save 500 spends on every device first. We have not run 1,000 machines.

## On one machine

Seven nodes and all the devices share one 32-core machine and one disk, with TLS and fsync on. The machine was otherwise
idle unless we say so. Every run of the lab was checked, and none broke a promise. Waits are in ms, and a 50 ms link
accounts for 150 of them. Costs are one node's. Where a cell has three figures, they are three runs, the lab's with different seeds.

### The whole burst in 60 seconds

900,000 devices, and 100 million spends from 200,000 of them, all confirmed and none refused. At 2f67b23, with
`make bench BENCH=burst-60s LABFLAGS='--seed 211'`. A run takes under three minutes, and its devices 16 GiB.

| Seed | p50 | p99 | max | CPU a spend | Times the floor | Disk a spend | Peak memory |
|---|---|---|---|---|---|---|---|
| 211 | 206 | 332 | 541 | 1,221 ns | 5.5 | 20.8 bytes | 986 MiB |
| 212 | 206 | 461 | 650 | 1,189 ns | 5.4 | 19.2 bytes | 976 MiB |
| 213 | 204 | 426 | 582 | 1,164 ns | 5.3 | 19.4 bytes | 978 MiB |

That is within our limits of 2 s, 10 times the floor, 40 bytes and 3 GiB. It **misses** our aims of 3 times the floor and 16 bytes.

### Against the baseline

[The baseline](baseline.md), be3c238, alternating with 54e7c92, on seeds 301 to 303, with the same threads for both. The first three workloads have a tenth
of the devices in a tenth of the time, which keeps their rates. No spend was refused.
`make bench BENCH='burst-tenth faults-tenth crowd-tenth hot-vendor' LABFLAGS='--seed 301'`.

| Workload | | p99 | max | CPU a sync, ms | Peak memory, MiB |
|---|---|---|---|---|---|
| burst: 333 syncs/s of 500 spends | baseline | 220, 226, 221 | 267, 287, 292 | 4.05, 3.94, 3.93 | 600, 598, 650 |
| | 54e7c92 | 206, 207, 212 | 244, 242, 263 | 2.02, 2.04, 2.29 | 440, 433, 418 |
| the same, with a liar and a node killed | baseline | 955, 965, 879 | 1,731, 1,457, 1,322 | 3.24, 3.31, 3.27 | 884, 897, 860 |
| | 54e7c92 | 607, 619, 737 | 920, 1,139, 1,383 | 1.88, 1.98, 2.14 | 443, 462, 459 |
| crowd: 3,000 syncs/s of 3.6 spends | baseline | 231, 257, 222 | 311, 421, 303 | 0.68, 0.69, 0.69 | 454, 555, 474 |
| | 54e7c92 | 214, 212, 220 | 275, 263, 288 | 0.40, 0.39, 0.39 | 329, 332, 331 |
| hot-vendor: 880 syncs/s of 1.5, no link delay | baseline | 51, 51, 50 | 113, 120, 124 | 1.65, 1.67, 1.69 | 361, 466, 356 |
| | 54e7c92 | 51, 55, 54 | 99, 99, 104 | 0.88, 0.96, 0.96 | 221, 215, 215 |

A sync costs 35 to 50% less CPU than it did, and the wait under faults is shorter, though one run missed our aim of 700 ms.
Without faults the wait has hardly changed, and on hot-vendor it is slightly worse. The vendor's own p99 was 48, 54 and 54 ms,
which is no more than everyone's.

A sync's cost depends more on the rate of syncs than on its length. At about 3,000 syncs a second, one of 3.6 spends
costs 0.39 to 0.40 ms, and one of 500 costs 0.58 to 0.61 ms (in the whole burst, above). At 333 a second the latter costs
over 2 ms, which is 18 to 21 times the floor.

[![One run's waits and throughput, with its faults marked](images/burst-with-faults.png)](runs/one-machine-with-faults.html)

That is the lab's page for another run with faults: seed 106, at 3a8bb73, on a busy machine.

### Against one signed payment a transaction

[`bench/plain`](../bench/plain/main.go) is what one would otherwise build: CometBFT, tuned, ordering each signed payment. It has no
TLS, no links to devices, no history and no proofs to pay for. The first three rows alternated, at ac6f2ce. The rest are six
runs each, at 1339849.

    (cd bench/plain && go run . -rate 167000 -for 10s)
    bin/tallyline-lab run workloads/burst.json --scale 0.02 --time-scale 0.02 --seed 201

| | Offered a second | Committed a second | p99 | CPU a payment, µs | Disk a payment, bytes |
|---|---|---|---|---|---|
| Tallyline | 167,000 | all | 203, 203, 204 | 4.2, 4.3, 4.2 | 18, 18, 18 |
| plain | 167,000 | 59,000, 68,500, 68,100 | unfinished | 40, 37, 37 | 410, 430, 429 |
| plain | 75,000 | 66,100, 62,700, 64,800 | 2,123, 2,642, 2,291 | 37, 38, 37 | 426, 422, 427 |
| plain | 60,000 | | 680 to 1,345 | 38 to 41 | 422 to 427 |
| plain | 45,000 | | 468 to 662 | | |
| plain | 30,000 | | 335 to 1,441 | | |
| plain, with `-gossip 3` | 30,000 | | 2,285 to 2,605 | 128 to 131 | |

The plain design is full at about 65,000 payments a second. The same machine confirmed 1.67 million spends a second in the whole burst,
25 times as many. The gain comes from long logs. The crowd's short ones cost a node 110 µs a spend, three times
the plain figure, with TLS, proofs and history included.

### At the command line

From the start of the process to its end, 100 times each, at 54e7c92, with `bench/commands.sh --seed 304`. The statement is a
vendor's with 10 million entries, read from a running committee that is otherwise idle, over fresh TLS connections.

| | First, ms | Median | Slowest |
|---|---|---|---|
| statement, newest 100 entries | 21 | 22 | 31 |
| statement, oldest 100 | 26 | 22 | 30 |
| statement, newest 2,000 | 58 | 68 | 80 |
| statement, oldest 2,000 | 73 | 72 | 86 |
| `pay`, with its fsync and receipt | 11 | 10 | 12 |
| `--help`, for comparison | 8 | 8 | 12 |

A page of 100 meets our aim of 50 ms. A full page of 2,000, which is what `statement` fetches without `--limit`, **misses** it.

### Slow links, and refused spends

These ran at 3a8bb73 on a **busy** machine, at load averages of 20 to 330. The waits of the last three rows say more about
that than about Tallyline. `make bench BENCH='slow-links uneven stranded no-reserve' LABFLAGS='--seed 107'`.

| Workload | Seeds | Refused though affordable | p99 |
|---|---|---|---|
| a tenth of the burst, at 300 ms and 100 kbit/s | 103, 107, 108 | none | 1,507, 1,519, 1,474 |
| uneven-devices, at full scale | 101, 107, 108 | 0.85%, 0.21%, 0.21% | 10,699, 307, 123 |
| stranded, with a reserve | 102, 107, 108 | 12.0%, 12.3%, 12.1% | 8,629, 12,934, 93 |
| stranded, with none | 102, 107, 108 | 21.9%, 21.9%, 22.0% | 5,235, 1,852, 70 |

On the slow link, whose limit is 3 s, a sync of 500 spends sent 3.4 KB on average, TLS included. We did not count requests, but that
leaves room for one copy of the log. Uneven devices are well within their limit of 3%. In stranded, a third of all devices vanish with a
grant, for a while or for good. The reserve nearly halves the refusals that follow, and does not end them.
