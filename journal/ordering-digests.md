# Order digests, and move the logs beside the consensus

## The problem

The burst in 60 s is 12 MB/s of logs, and in 30 s twice that. With logs inside blocks, the engine stalled for a second or more at the
first rate and collapsed at the second. It wrote each byte nearly six times, and two dead nodes made every sync wait most of a second.

## What we built

| | Commit | Commands travel | Blocks hold | Blocks are kept in |
|---|---|---|---|---|
| A | `fdb22fe` | by CometBFT's mempool gossip, in bundles | bundles | LevelDB, with a 128 MiB write buffer |
| B | `d97736f` | the same | bundles | Pebble, with the same buffer |
| C | `7769ddf` | once, straight from the node that took them | bundles | a plain log |
| **D** | `d4397af` | the same | **digests** | a plain log |

C also brought pushed votes and [adaptive timeouts](#dead-and-slow-proposers), so B against C does not isolate the mempool.

`go test ./internal/consensus -run '^$' -bench Consensus` runs seven engine processes, four threads each, with nothing behind them. Commands come at
random moments and in random sizes, for 15 s; the wait runs from when one was due until its node delivers it. The figures are the median (and range)
of three runs on an otherwise idle 32-core machine with one disk, A alternating with D and B with C. In two of A's runs the host took some 5% of its CPU time.

| p99 wait, ms | A | B | C | D |
|---|---|---|---|---|
| 12 MB/s | 798 (667-1,610) | 400 (273-672) | 95 (77-111) | **47** (47-48) |
| 24 MB/s | 2,960 once; twice not finished | not finished | 297 (205-468) | **54** (50-61) |
| 96 MB/s | | | | **109** (97-119) |
| 15,000 small commands a second | 91 (74-108) | | | **46** (45-47) |
| 12 MB/s, nodes 80 ms apart | 1,211 (1,136-1,254) | 709 (648-738) | 669 (660-803) | **337** (332-338) |
| 12 MB/s, two neighbouring proposers dead | 1,066 (1,035-1,070) | | | **54** (53-55) |

| At 12 MB/s | A | B | C | D |
|---|---|---|---|---|
| p50 wait, ms | 62 | 61 | 36 | 31 |
| Cores a node | 2.0 | 2.3 | 0.75 | 0.69 |
| Bytes written for each byte ordered | 5.8 | 5.7 | 3.6 | 1.2 |

Pebble halved the stalls, which supports the old guess that they were LevelDB's flushes, but it wrote as much and collapsed at the same rate. C is
fine on one machine. But its block must be sent, gossiped and logged before anyone can vote, so over a slow link it is no better than B, and
it still writes each byte three times or more. We kept D. We did not find the rate at which D saturates. The delays were added inside the processes,
with no limit on bandwidth, which flatters A to C.

## No certificates of availability

Narwhal and Arma order a digest only after 2f+1 nodes have signed that they store it, which costs a round trip first. We let the prevote say
that instead: a node prevotes only once the block's bundles are synced to its disk. The guarantee is the same, and the bundle's one trip overlaps the block before.
At 80 ms the median wait is 258 ms, against a floor of 220 for this protocol (one trip to the proposer, half a block on average, then three trips).

In return, a liar can show a bundle to the proposer alone, or propose digests of nothing. The first costs the block a fetch. The second
costs a round, after which that proposer is passed over. We did not build the certificates to compare.

That was wrong on a real link, where the fetch can cost more than any timeout: see [thin links](thin-links.md).

## Dead and slow proposers

Turns go round a ring, so with fixed timeouts two dead nodes cost every lap three wasted rounds: that is A's last row.

- *A shorter timeout* fails at 80 ms.
- *Choosing proposers from the last block's signers* was rejected on paper. The proposer chooses which signatures to include, so liars could pass the turn among themselves.
- *Each node not waiting for whoever it thinks is absent* was chosen. It needs no agreement, since timeouts never bear on safety. A skipped turn still costs
  two trips: 40 ms apart with two dead, p99 was 281 ms, against 2,721 for A (single runs, busy machine).

A liar that held everything 120 ms was not late enough to be passed over, and cut the blocks from 40 to 24 a second. So proposals are now timed against
the other nodes'. That brought back 38 blocks a second, and the median from 57 and 42 ms to 30 and 31. It did nothing that we could see for the p99
(297 and 170 ms before, 152 and 275 after, on a busy machine), since the liar gets another chance every 10 s. [That rule has since gone.](thin-links.md#what-we-deleted)

## Floods

With A's one shared pool, two flooding nodes stopped the committee. A queue for each sender cured that, but p99 was still 3.3 s in the lab: the flood filled
every block's spare room, and honest commands waited behind seven such blocks on their way through verification. Proposers now shrink their blocks
while their own node lags. The same run then gave 1.5 and 1.9 s, on a machine that was overloaded throughout; [the liars' page](liars.md) has later runs.

## Wrong guesses

- A's first runs took 2.5 cores a node at 1 MB/s, and we suspected the mempool. It was our own adapter: it asked for the list of channels with every message, and
  the mempool allocates a megabyte to answer. A's figures are from after that fix.
- Limiting mempool gossip to three peers saved a fifth of the CPU. We took it out of A again: four nodes can then gossip only among themselves, too few to move a height on.
- We took low latency to need fast polling: at five commands a second, A spent 0.17 of a core with gossip loops that woke every 4 ms. Pushing our own votes and proposals lets them sleep 40 ms; that is 0.11 of a core, and the wait did not grow (single runs).
- One lab run with equivocating liars had a p99 of 1.8 s. We guessed that nodes were stuck one block behind, and had them fetch it after 100 ms (`04439a3`). Over
  eight pairs of runs on a busy machine, p99 was 172-749 ms without that and 238-615 with it, and the median wait was longer with it in every pair. We took it out. The long
  stall did not recur in either, and is unexplained.
