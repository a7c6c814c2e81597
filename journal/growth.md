# Does a node stay small for years?

The target is at most 150 GB a year at five one-sync blocks a second (158 million blocks), and memory that stays flat.
No run of a real committee gets near that many blocks, so there are two kinds of measurement.

## A real committee

`bench/growth.sh`, seven nodes on one busy machine; the figures are node 0's. The checker found nothing broken in either.

| | `--time-scale 0.25` at 13917e2 | `--scale 4 --time-scale 0.2 --seed 2` at bb80bc3 |
|---|---|---|
| load | 20 syncs/s for 30 minutes, 3,000 devices | 100 syncs/s for 24 minutes, 12,000 devices |
| blocks | 33,700, of 1.07 syncs each | 55,800, of 2.6 syncs each |
| archive | 230 bytes a block | 180 bytes a sync |
| index | 53 bytes a sync | 51 bytes a sync |
| the engine's folder, once its window of 2,000 blocks was full | 15 to 26 MB | 16 to 29 MB |
| memory, MB, at 1, 6, 12, 18 and 24 minutes | 76, 100, 115, 132, 145; 158 at the end | 119, 182, 234, 246, 246 |

The first run was meant to be the only one, and **its memory never stopped growing**. A heap profile named the ledger's
record of how to undo recent blocks, which is bounded at 48 MiB but takes some 80,000 syncs to fill. The second run was
made to get past that, and it levels off there. Its ledger is small: 900,000 devices add their own, constant, share.
Neither run lasts long enough to fill the index's caches, which are bounded at 128 MiB.

An idle committee made 188 blocks in 31 minutes: 5 KB of blocks and 13 KB of certificates, at 4% of a core for each node.

## The store alone

`CGO_ENABLED=0 go test ./internal/store -run - -bench Everyday -benchtime 1x -v -blocks 16000000`: a tenth of a year,
for 300,000 accounts and 900,000 devices, in two minutes.

| Million blocks | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 |
|---|---|---|---|---|---|---|---|---|
| archive, bytes a block | 222 | 222 | 223 | 223 | 223 | 223 | 223 | 223 |
| index, bytes a block | 88 | 80 | 74 | 83 | 82 | 89 | 77 | 77 |
| live memory, MiB | 41 | 42 | 41 | 42 | 41 | 41 | 42 | 41 |

Opening that store took 0.4 s. The index costs more here than in the short runs, presumably because ids are longer and
rows wait in more than one of Pebble's levels.

## The projection

The worse figure of each: 158 million × (230 + 89) bytes = **50 GB a year**, a third of the target. So nothing was done to
shrink it. Of a block's 230 bytes, 160 are a signature, a public key and two hashes.

What does grow with age is the time to *rebuild*: an audit, a restore or a damaged index replays every block. That was
measured only for a burst (10 million spends: an audit in 3.2 s, with 12 s of CPU), not for a year of small blocks.

## With real payments

All of the above had payments with no notes. With notes, and [the index by payee](index-by-payee.md), one run of 4 million blocks gave 279 bytes a block of archive, 150 to 170 of index, and 77 to 79 MiB of live memory
from the first million on. Opening took 1.5 s. That is 158 million × (279 + 170) bytes = **71 GB a year**, which is still under half the target.
