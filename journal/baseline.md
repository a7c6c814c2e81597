# The baseline

The tag `baseline` is commit be3c238: the first that did the whole job, with a bug mended that could stop a returning
node. Devices paid offline and synced, seven nodes confirmed, and the lab checked it. Logs still travelled inside
CometBFT's blocks, and signatures were checked one at a time. Later versions are measured against it.

## The reference since payments became real

Every figure below is for payments with no notes, which no wallet makes. **Commit 8af5801a is the reference for later work:**
it made [the lab honest](an-honest-lab.md), and changed nothing in the shipped programs. Figures from before it and after it cannot be compared.

## Its figures

On a quiet 32-core machine, at `--time-scale 0.1`, with seeds 301, 302 and 303, alternating with 54e7c92. Nothing was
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
