# The history index

## The problem

A statement needs every spend that an account made *or received*. The payer's side is easy, since a device's spends
arrive together. The payees' side is a scatter: each 500-spend sync touches nearly 500 accounts. The burst is 100 million
spends, at up to 3.3 million a second, and a node's whole budget is about 650 ns and 16 bytes for each. The archive
already takes 6 of those bytes.

A row for each spend was never built. Its key alone (payee, place, Pebble's 8-byte trailer) is more than the budget.

## The idea that all the variants share

Store each run whole, once, under a number, and index only *which runs concern an account*. A statement fetches those
runs and filters them. An item is then a step between two numbers, about 2 bytes, and a vendor who gets half of a run's
spends costs one item, not 250. The numbers are the ledger's order, so a cursor (a number and a line) works on any node.

## Per block, or over many blocks?

`go test ./internal/store/history -run - -bench Index/burst -benchtime 1x -spends 100000000 -seed N [-generation 1]`:
100 million spends to 300,000 accounts, skewed as in burst.json, in blocks of 50,000. CPU includes Pebble's compactions.
Seeds 2 and 3. The four ran side by side on a 32-core machine at a load average of 130 to 230, so compare rows with each
other, and trust CPU more than rates.

| Lists | Written | CPU, ns a spend | Million spends/s | Bytes a spend: kept | written | Open, ms |
|---|---|---|---|---|---|---|
| one an account (a175a98) | with each block | 2,479, 2,319 | 0.8, 1.5 | 12.6, 14.3 | 82, 73 | 32, 1,039 |
| one an account (a175a98) | each 8 million items | 421, 498 | 2.2, 2.7 | 7.5, 7.5 | 28, 29 | 5,067, 1,187 |
| one for 64 accounts (2dcd428) | with each block | 413, 419 | 4.7, 6.6 | 7.8, 7.8 | 33, 34 | 17, 26 |
| **one for 64 accounts** (2dcd428) | **each 2 million items** | **152, 149** | **10.1, 14.2** | **7.1, 7.2** | 26, 29 | 117, 84 |

Sorted runs over many blocks win five times over with a list for each account, as expected: a block has fewer spends
than there are accounts, so "per block" is nearly a row a spend.

**The wrong guess** was that this would be enough. The profile of the second row put 60% of the index's time not in
Pebble but in appending to 300,000 little slices: two cache misses a spend. Sharing a list among 64 neighbours leaves
4,700 list ends, which stay in the cache, and 64 times fewer rows. That also let a generation be a quarter of the size,
so Open, which lists the unfinished generation again, became quick. The price is that a reader skips its neighbours'
items, and that did not show in the time of a page.

The first page of 2,000 lines, on the chosen design, with Pebble's cache cold and the page cache warm:

| Account | ms, the slower of oldest and newest first |
|---|---|
| a vendor with 50 million entries (seed 4) | 1.5 |
| the top payee of the plain burst, 1.5 million entries (seeds 1, 2, 3, 5) | 6, 26, 10, 8 |
| a member with about 700 entries, so not a full page (the same seeds) | 49, 41, 27, 24 |
| a member with about 3,000 entries, each in another run (seeds 6 and 7, twice) | 105, 80, 67, 98 |

So the *quiet* account is the slow one: it decodes 500 entries for each line. Building lines only for the entries that it
wants was tried, and changed nothing (75 and 85 ms).

## Tried and left out

Each is a few lines of Pebble's options; one run each, beside the plain one.

| | CPU, ns | Kept, bytes | Written, bytes |
|---|---|---|---|
| plain (seed 1) | 129 | 7.15 | 28 |
| large values in blob files | 107 | 7.09 | 23 |
| tables split where the kind of row changes | 125 | 7.16 | 25 |
| plain (seed 5) | 160 | 7.15 | 29 |
| fastest compression | 150 | 7.13 | 26 |
| zstd at the lower levels | 237 | 7.12 | 26 |

Blob files gain about as much as two plain runs differ, and are marked experimental. Compression gains nothing on varints.

**Not tried:** pointing into the archive instead of copying the runs, which would save 5.6 of the 7.1 bytes. It needs a
checksum and a lasting offset for each run, and a second path for hand-ins, whose entries are sealed. It is the next step
if disk matters more than simplicity.

## No write-ahead log

The archive is the log. Pebble is flushed before each checkpoint, and a checkpoint counts only if the index reaches it.
That one rule covers a crash, a deleted index, a damaged one and a restored backup, with no code for any of them.
