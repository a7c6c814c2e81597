# The baseline

The tag `baseline` is commit be3c238: the first that did the whole job, with a bug mended that could stop a returning
node. Devices paid offline and synced, seven nodes confirmed, and the lab checked it. Logs still travelled inside
CometBFT's blocks, and signatures were checked one at a time. Later versions are measured against it.

## The reference since payments became real

The baseline's [first figures](#its-figures) are for payments with no notes, which no wallet makes. **Commit 8af5801a is the reference for later work:**
it made [the lab honest](an-honest-lab.md), and changed nothing in the shipped programs. Figures from before it and after it cannot be compared.

### Against the reference

8af5801a and 7d5c6c41 ran in turn on an idle 32-core machine, each with its own lab, with nodes 30 ms apart and seeds 66410 to 66412. No promise was broken. The host was busy during the reference's first run, which flatters the first ratio.

| | 8af5801a | 7d5c6c41 | Ratio | Target |
|---|---|---|---|---|
| `all-at-once` at 0.1: informed (p99), s | 89.8, 84.1, 83.0 | 7.9, 7.8, 7.3 | 0.09, 0.09, 0.09 | 0.2 |
| its wait (p99), s | 22.6, 16.9, 15.9 | 6.3, 6.2, 5.8 | 0.28, 0.37, 0.36 | 0.6 |
| a node's CPU for a device, µs | 6,173, 5,422, 5,353 | 1,440, 1,428, 1,376 | 0.233, **0.263, 0.257** | 0.25 |
| A small sync at 2,000 a second: a node's CPU, µs | 701, 700, 699 | 466, 444, 434 | 0.66, 0.63, 0.62 | 0.7 |
| its wait (p99), ms | 402, 402, 401 | 467, 462, 463 | 1.16, 1.15, 1.15 | |

## The last comparisons

Each pair ran in turn on an idle 32-core virtual machine, with nodes 30 ms apart and the same three seeds. No spend was refused.
The host had other tenants. A star marks a run in which our processors waited over 100 s in all for the host's; in the others they waited 21 s at most.

### Against the release

This is `reconnect.json` with `--scale 0.1 --time-scale 0.1`, and seeds 77101 to 77103. No promise was broken.

The release's lab makes payments with no notes, so we changed its `fleet.bill` to give half of them a reference of 5 bytes and half one of 28, and to copy it into drawn receipts.
That is not quite fair, in either direction. Those entries were not made by the wallet's code, so their sizes only come near the real ones.
And that lab's devices still call the cheaper pinned port, save the round trip of a greeting (50 ms), and keep no history, all of which favours the release.

| | ded9d1a5 | c305d166 |
|---|---|---|
| The wait (p99), ms | 425\*, 373, 367 | 391, 391, 388 |
| Informed (p99), ms | 667\*, 635, 631 | 655, 657, 657 |
| The last receipt, s | 81.5\*, 82.6, 82.7 | 16.3, 26.4, 23.3 |
| Connections for a device | 2.15, 2.14, 2.14 | 1.01, 1.01, 1.01 |
| A node's CPU for a device, µs | 7,706\*, 6,800, 6,834 | 2,887, 2,899, 2,813 |
| Node 0's memory, MiB | 1,018, 1,013, 1,016 | 733, 731, 706 |
| Disk for a spend, bytes | 67.9, 67.8, 67.8 | 48.2, 46.9, 47.3 |

So where the release keeps up, the wait is no shorter today. A tenth hides the release's worst fault: at full size, with notes, it left [57,404 devices with no refill](an-honest-lab.md). We did not run that again.

### Against the baseline

The baseline has no `reconnect.json`, so this is `burst.json` with `--scale 0.05 --time-scale 0.05`, and seeds 77401 to 77403. No promise was broken.
Its lab had [the two changes below](#measuring-it-again), and notes of the same two sizes:

    sed -i '122a bill.Ref = "bill-12345-eKq3x9TbwB7K/2.50"[:5+23*(i%2)]' internal/lab/fleet/actor.go

Its devices only fetch a refill, and get 1.4 KB where today's get 7.1. So today's nodes do more for each device.

| | be3c238 | 8c18c99c |
|---|---|---|
| The wait: median, ms | 365, 349, 346 | 356, 354, 353 |
| The wait: p99, ms | 502, 479, 514 | 399, 389, 389 |
| A node's CPU for a device, µs | 4,441, 3,943, 3,828 | 2,134, 2,037, 2,008 |
| Node 0's memory, MiB | 664, 657, 659 | 439, 474, 456 |
| Disk for a spend, bytes | 128.1, 123.3, 122.5 | 46.8, 46.3, 47.1 |
| Bytes that a device sends | 12,911 in each | 8,361, 8,339, 8,348 |

### Against the reference again

These had seeds 77601 to 77603. Both labs are honest, and no promise was broken. The host's delay was measured over a commit's whole turn, so we do not know which of its workloads met it.

| | 8af5801a | 7092fc64 | Ratio | Target |
|---|---|---|---|---|
| `all-at-once` at 0.1: informed (p99), s | 90.0\*, 83.7, 82.6 | 7.5, 8.0, 7.6\* | 0.08, 0.10, 0.09 | 0.2 |
| its wait (p99), s | 22.9\*, 16.8, 15.3 | 6.3, 6.3, 6.4\* | 0.28, 0.37, 0.42 | 0.6 |
| its last receipt, s | 92.9\*, 86.7, 85.4 | 13.7, 13.6, 14.3\* | | |
| a node's CPU for a device, µs | 6,104\*, 5,350, 5,165 | 1,385, 1,447, 1,367\* | 0.227, **0.270, 0.265** | 0.25 |
| A small sync: a node's CPU, µs | 714\*, 706, 694 | 477, 467, 500\* | 0.67, 0.66, **0.72** | 0.7 |
| its wait (p99), ms | 408\*, 402, 399 | 471, 569, 1,003\* | 1.15, 1.42, 2.51 | |

### A tenth of the federation

One node was dead and one a slow liar, and the seeds were 77201 to 77203. The first two columns ran in turn, and the third by itself later.

| | 3512f3a2 | [5ec07fe7](a-second-opinion.md) | 7092fc64 | Target |
|---|---|---|---|---|
| The wait (p99), s | 27.3\*, 6.2, 6.2 | 9.9\*, 6.5, 6.4 | 6.7, 6.3, 10.6\* | |
| Informed (p99), s | 30.5\*, 7.1, 8.0 | 14.5\*, 7.3, 9.0 | 9.6, 8.9, 17.4\* | 5 |
| The slowest vendor, s | 28.1\*, 8.2, 6.9 | 9.3\*, 23.1, 5.4 | 17.2, 15.02, 25.2\* | 15 |
| The last receipt, s | **unfinished**\*, 28.6, 28.5 | 30.0\*, 30.1, 27.7 | 28.7, 28.7, 29.5\* | 30 |
| Connections for a device | 3.66\*, 1.88, 1.87 | 3.71\*, 2.81, 2.80 | 1.91, 1.74, 2.75\* | |

**The first run of 3512f3a2 broke `receipts_settle`.** At the deadline 225 receipts were open, although no device had come back for 87 s. Its files were not kept.
We infer that this was [bug 1821](bugs/1821-payees-of-a-silent-node-never-came-back.md). The seed passed after that fix, but on a quieter host.

**7092fc64 informs devices later than 3512f3a2 did,** by one or two seconds, and its slowest vendor takes twice as long. The rules for waiting changed several times between the two, and we did not find which change costs that. 7b237847 has since put back the earlier rule for vendors, and was not timed.

## Its figures

These had no notes. On a quiet 32-core machine, at `--time-scale 0.1`, with seeds 301, 302 and 303, alternating with 54e7c92. Nothing was
refused and no promise was broken. Costs are one node's.

| Workload (`--scale`) | | p99 wait, ms | CPU a sync, ms | Peak memory, MiB | Disk, MB |
|---|---|---|---|---|---|
| burst (0.1) | be3c238 | 220, 226, 221 | 4.05, 3.94, 3.93 | 600, 598, 650 | 259, 255, 255 |
| | 54e7c92 | 206, 207, 212 | 2.02, 2.04, 2.29 | 440, 433, 418 | 205, 206, 204 |
| burst-with-faults (0.1) | be3c238 | 955, 965, 879 | 3.24, 3.31, 3.27 | 884, 897, 860 | 250, 250, 248 |
| | 54e7c92 | 607, 619, 737 | 1.88, 1.98, 2.14 | 443, 462, 459 | 230, 233, 242 |
| crowd (0.1) | be3c238 | 231, 257, 222 | 0.68, 0.69, 0.69 | 454, 555, 474 | 113, 114, 114 |
| | 54e7c92 | 214, 212, 220 | 0.40, 0.39, 0.39 | 329, 332, 331 | 111, 111, 111 |
| hot-vendor (1) | be3c238 | 51, 51, 50 | 1.65, 1.67, 1.69 | 361, 466, 356 | 58, 58, 58 |
| | 54e7c92 | 51, 55, 54 | 0.88, 0.96, 0.96 | 221, 215, 215 | 59, 59, 59 |

Where the baseline kept up, later work hardly shortened the wait: 150 ms of it is the device's link, in all but
hot-vendor, which has none and got slightly slower. What was gained is a little under half of the CPU, and about a
third of the wait under faults. [Ordering digests](ordering-digests.md), [the serial path](serial-path.md) and
[the cost of a sync](cost-of-a-sync.md) tell how.

## Measuring it again

Each commit runs under its own lab, because the client and the liars are part of what changed. But the later lab gives
nodes and workers fewer threads, which is no merit of the system. So we gave the baseline's lab the same:

    git checkout baseline
    sed -i 's|min(2\*runtime.NumCPU()/workers+1, runtime.NumCPU())|max(runtime.NumCPU()/workers, 2)|' internal/lab/fleet/crew.go
    sed -i 's|min(runtime.GOMAXPROCS(0), maxCores)|min((runtime.GOMAXPROCS(0)+6)/7, maxCores)|' internal/lab/rig/rig.go
    make build
    bin/tallyline-lab run workloads/burst.json --scale 0.1 --time-scale 0.1 --seed 301

Do not run the baseline's lab at full scale on one machine. It does not bound the connections of waiting devices, and
[ran out of memory](lab.md) the one time that we tried.

## A busy machine misleads

The first figures, at be8769a, were taken at a load average of 170. The same burst then had a p99 of 592 ms, and a
sync cost 2.1 ms of CPU. Set against those, today's code would seem to have cut the wait to a third and saved no CPU.
Run alternately on a quiet machine, it is nearly the other way round. Our guess is that a starved committee makes fewer
and larger blocks, and at 333 syncs a second most of the cost is the blocks'.
