# The index by payee

## The problem

Spends arrive by payer, and are asked about by payee. [The first index](history-index.md) kept each run whole, so a payee's 500 receipts lay in 500 runs.
A 1 GiB cache of decoded runs hid that, as long as the lab's payments had no notes. Real ones need about 4 GB for the burst, and each miss
fetched and decoded 500 entries to find one. With notes, the whole of `reconnect.json` settled 13.5% of its receipts in time.

## The roofline

The burst has 100 million receipts, and three nodes of seven look each one up: 43 million for a node in ten minutes, or 72,000 a second.
Unit costs, in one run on a file of 1 GiB, on a virtual machine with ext4:

| | |
|---|---|
| A read of 64 bytes; 1 KiB; 4 KiB, from the page cache | 1.1; 1.3; 1.7 µs |
| The same 64 bytes through a mapping | 0.08 to 0.13 µs |
| A read from the disk | 168 µs |

So the number of reads counts, and their size hardly does. An update of 500 receipts, by arithmetic:

| Layout | Reads | Warm | Cold | Index, bytes a spend | Verdict |
|---|---|---|---|---|---|
| A larger cache | 0, or 500 runs | | | 29 | It moves the cliff. |
| An offset for each entry, into the archive | 500 | 0.6 ms | 84 ms | about 5 | The smallest, but the cliff moves to the page cache: a node of 4 GB would need up to 72,000 reads a second from its disk. |
| The same, mapped | 500 | 0.05 ms | 84 ms | about 5 | Mapped pages count as the node's memory, and a bad sector would be a signal. |
| A hash for each spend, in memory | 0 | | | 21 | A payer chooses both entries, so 8 bytes would collide. 16 save little, the answer's format would change, and news needs the entries anyway. |
| **Entries sorted by payee, 4 million at a time** | **24** | **0.15 ms** | **4 ms** | **23** | Chosen. |
| The same, with a copy of each run for its payer | 24 | 0.15 ms | 4 ms | 51 | Seven nodes would not fit on the lab's disk. |

Only the chosen one was built. Its warm floor is 24 reads at 1.5 µs, a scan of the account's 2,000 items at 10 ns, and two misses of the processor's cache for each receipt.

## The design

- Each entry is an item under its payee, and each posting an empty item under its payer. Receipts and news are thus in the same few pages.
- An item leaves out what its run's **head** says: the payer, the device, the height, and the time of the grant, which half of all entries repeat. That is why the copy is smaller than the entries were.
- A **generation** grows in memory in the ledger's order, with a link from each item to its account's last. Adding is an append. It is sorted only when it is written, on another goroutine.
- The pages go in one file that only grows, so nothing is compacted and one descriptor serves. Their checksums are in Pebble, so a page from another time or place fails too.
- A run of 2 KiB or more stays in the archive, named by height, offset and checksum. A block has the same bytes on every node, so mending or restoring the archive moves nothing.
- Progress is saved only at a generation's end, and a checkpoint ends one. Opening therefore never reads the archive, where it could not mend a damaged block.
- Entries are decoded for each block on a goroutine of its own. The one writer only links them.

Answers and cursors are byte for byte as before, which a committee of old and new nodes needs.

## What it gained

`go test ./internal/store/history -run - -bench Update -spends N -seed S`, and `-bench Index -benchtime 1x`. The old index is 8af5801a with the same benchmarks, and the new is f63eecb6.
Three alternating runs of each, with a new seed each time, on 8 cores of a 32-core machine that ran only these benchmarks. Its host was busy in the first run. Each cell is the range.

| ms | Spends | Old | New | New, with nothing in the page cache |
|---|---|---|---|---|
| 500 receipts | 10 million, which fit the old cache | 0.61 to 1.01 | 0.22 to 0.29 | 0.8 to 1.3 |
| | 40 million | **67 to 148** | 0.21 to 0.33 | 1.3 to 2.3 |
| | 100 million | not measured | 0.33 to 0.34 | 3.2 to 4.0 |
| 200 lines of news | 10 million | 0.59 to 0.83 | 0.09 to 0.11 | 0.3 to 0.7 |
| | 40 million | **12 to 13** | 0.08 to 0.13 | 0.4 to 0.7 |
| | 100 million | not measured | 0.10 to 0.12 | 0.6 to 0.8 |

The old index did not finish the benchmark of 100 million within the 115 s that it was given, three times. The new is at about twice its warm floor; the rest is Pebble's seeks, two sorts, and a line for each receipt.

| 20 million spends in long runs | Old | New |
|---|---|---|
| CPU to index a spend, ns | 683 to 1,093 | 230 to 337 |
| Million spends a second | 1.3 to 2.3 | 4.7 to 7.5 |
| Bytes a spend: kept; written | 28.6; 87 to 99 | 23.5; 24.0 |
| A quiet member's first page after a start, ms | 167 to 232 | 0.2 to 0.3 |

| 2 million spends, two to a block | Old | New |
|---|---|---|
| CPU to index a spend, µs | 6.4 to 9.2 | 5.9 to 9.2 |
| Bytes a spend: kept; written | 55; 202 | **82**; 177 |
| Opening, s | 0.05 | **1.0 to 1.7** |

The last two rows are the price. A short run is kept twice, in its row and under its payees, and opening reads the latest million heads.

Each change by itself:

| Change | Gain |
|---|---|
| Decoding without allocating (cd9283fe): verifying a sync of 500 | 434 to 623 µs became 152 to 195, and 1,241 allocations under 50. The signature and the hashes alone are about 115 µs, by arithmetic. |
| The same, under the old index, at 10 million spends | Receipts took 0.50 to 0.92 ms, which is within the noise. Indexing took 341 to 878 ns. |
| The layout (ad9d971b) | The rest of the tables above. |
| Sizing an update's buffers, and not copying its texts (a146ee2e) | Its body took 72 to 85 µs for 99 to 127, and 24 KB of garbage for 112. Three alternating runs, on a busy machine. |
| A height in each table (7bbc688e) | A sync with no news reads no page. It was counted and not timed, nor was the overlapping of misses in that commit. |

## Wrong guesses, and what is left

- The first version showed an account the spends that had bounced off its number before it was opened. They must be items, since a receipt's fate says so. The model test caught it before it landed.
- **One step remains.** Memory has the heads of the latest million postings. With none there, 500 receipts took 1.8 to 2.5 ms and news 0.25 to 0.38, since each run costs two seeks in Pebble. The burst has 205,000 runs, but a million returning devices would
  reach the step. Putting the head in the run's row would halve it, for some 12 bytes a run.
- Generations are never merged. A burst ten times as large would cost ten times the reads for each update, up to one for each receipt. Merging eight at a time is a concatenation for each account, and would write each item once more.
- Short runs could stay in the archive too, if it kept its blocks' offsets on disk. Today it finds a block in an old volume by hopping from the volume's start.
- A stranger who names a confirmed spend now costs the node a read of the stranger's own page, each time, where the cache cost it a fetch once. [Timing](bugs/722-the-time-of-an-answer-tells-a-tip.md) was never promised to be equal, and we did not measure it again through a node.
- We expected reads to stay the node's largest cost. In a profile of 12,000 devices at the burst's rate, just after ad9d971b, on a busy machine, consensus, peers' links and the scheduler took 42%. Looking up took 18%, of which the index was under half,
  TLS 6%, and the hash chain 4%. No function of ours took 1% by itself. The next gain is in fewer messages and fsyncs for each block.
