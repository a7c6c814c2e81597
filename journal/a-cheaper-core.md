# A cheaper core

## The problem

The aim was that a node's CPU on a tenth of `federation.json` should fall to half of 00f66016's. Reads and TLS are about 60% of it. This page is about the rest, which every node pays for every command.

**That part did not halve.** What landed saves 2 or 3% of a node's time, by our estimate from the shares below, which is less than whole runs can show. The one large cost is checking signatures, and the way to halve that is kept as a patch.

All figures are from six cores of an Intel Xeon on which other work kept the load between 30 and 80. So trust the counts and the ratios, and not the times.

## Where it went

These are shares of a node's profile at a6f840cf, from one run each. The federation ran at `--scale 0.02` with one node dead and one slow liar, and was short of processors. The burst ran at the same scale.
Both profiles began before the set-up had ended, and so overstate signatures and applying. Counting the federation's commands instead, we estimate its batches at 7%.

| | Federation | Burst |
|---|---|---|
| The signatures of a block's syncs and relays, in batches | 11.4% | 6.7% |
| Admitting a command, with its signature checked alone | 7.9% | 8.7% |
| Sealed hand-ins, in blocks and in admission | 2.0% | 3.3% |
| Following and unpacking entries, in blocks and in admission | 3.3% | 14.2% |
| Applying | 3.6% | 2.7% |
| CometBFT's own goroutine | 2.9% | 6.7% |
| Reading and writing the links | 4.5% | 7.3% |
| Checkpoints | 1.5% | |
| Asking the engine for its status | 1.0% | |

The rows overlap a little. No node checks a command twice, unless another node has cut it at another place.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Marks along a verified segment, so that cutting it at the tip takes at most 15 hashes (`BenchmarkApplyOverlaps`) | 366 ns a spend, in one run | 59 to 81, in four |
| Sealed hand-ins' signatures in the block's batches (`BenchmarkShortHandIns`, in turn) | 189, 156 and 204 µs | 124, 156 and 162 |
| Less garbage in verifying and applying (`BenchmarkSmallSyncs`, 500 syncs) | 3.23 MB in 9,494 objects | 2.46 MB in 5,985 |
| Counting the peers in reach without the engine's whole status | 1.0% of the profile | not timed |

The first matters where two nodes are handed one log at once. The ledger used to decode all of the later copy and hash its front twice, under its write lock. Admission hashed the front twice more for every hand-in.

We also made a block's list of postings ready in advance. The random test failed, because a replay's list was then nil where the live one was empty, and we took that out.

## Eight signatures at once

[`a-cheaper-core-lanes.patch`](a-cheaper-core-lanes.patch) checks the library's batch equation with AVX-512 IFMA, a point in each of eight lanes. It can only vouch for a batch. If the sum fails, or any point is unusual, the library decides as before.

| µs a signature, in turn (`BenchmarkSignature`) | Batches of 16 | 64 | 256 |
|---|---|---|---|
| The library | 42, 44, 48 | 43, 52, 49 | 39, 36, 34 |
| Lanes, choosing multiples in Go | 29, 24, 30 | 20, 17, 21 | 17, 17, 18 |
| Lanes, with the processor's gather, as in the patch | 23, 26, 27 | 16, 18, 18 | 15, 18, 15 |

That would save about 4% of a node in the federation, by the same estimate, on processors that have those instructions. Its tests compare the field with big numbers at every edge, and the points and verdicts with the library's.

It did not land, because it is a second Ed25519, of 400 lines with 100 in assembly, on the path that guards members' money. Nobody but its author has read it. Apply it once a node's CPU is what limits a cooperative, and after a review.

## Whole runs

These are single runs of that federation, all short of processors. None broke a promise. The second shared its cores with tests, and more of its set-up was profiled.

| | A node's CPU, s | Verifying blocks, by profile |
|---|---|---|
| a6f840cf | 30.9 | 14.7% |
| What landed | 29.6 | 19.4% |
| That, with the patch | 29.3 | 9.0% |

## The suspects

- **A dead node and a slow liar add nothing to a block.** With both, at 75 syncs a second and 30 ms apart, blocks were 57 ms apart at the median and 83 ms at p99. The liar had two slow turns, and was then skipped. Yet the p99 wait was 910 ms. We think that is devices which asked the liar first, as in [the tempo](tempo.md), but did not trace them.
- **The links' window** already widens with the rate that peers have acknowledged. We did not find it in the way, but could not load it either.
- **The cap of 4,096 commands** allows 40,000 a second at a block every 100 ms. The whole federation needs about 15,000. The cap would bind only if blocks took 270 ms.
- **One log ordered by several nodes.** In a federation of 8,055 devices, 437,000 entries were ordered for 352,000 new ones, and 1,706 of 18,073 commands changed nothing. We expect fewer such meetings among more payers, but did not measure that.
- **A ledger of 3 million accounts** and 4.5 million devices has 2.4 GiB live (`BenchmarkAFederation`). A collection takes 0.26 s of CPU, and encoding a checkpoint 2 s. With a collection for each 500 MiB of garbage, we estimate 4% of a node. No whole node of that size was run.

## What was tried or weighed, and left

| | |
|---|---|
| Profile-guided optimisation | It gained nothing that the benchmarks could show: 251 to 302 µs for a packed sync of 500, against 271 to 296. It would also compile every package twice. |
| Allowing garbage of half the live heap | It would save about 2% at 3 million accounts. But the whole burst under floods already takes 2.8 of its 3 GiB, and the live heap alone cannot tell the two apart. |
| Batching signatures in admission | A sync is checked alone at one node in five or seven. Gathering 16 would take 10 ms at the federation's rate, and save about 4 µs for each device at each node. |
| Ordering a short hand-in with its tail key | There were 1,778 sealed hand-ins for 4,471 relays, so short receipts were not most of what was ordered. Their key exchanges are about 1.5% of a node. The key must be in the command, or a payer could make nodes disagree on whether its tail opens. So it takes a new kind of command. |

Verifying an entry has no large part left but SHA-256, which is a third of it.
