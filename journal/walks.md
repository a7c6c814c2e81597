# Walks of all accounts, and memory at ten times the size

**The problem.** With 3 million accounts and 9 million devices, one steward's `overview` held up every sync for 2.9 s, because it walked all accounts under the ledger's read lock. A quiet node took 5.5 GiB, and the aim was 8 GiB under load.

## One mechanism for walks

| Option | For | Against | |
|---|---|---|---|
| Walk a fork of the tables | No lock at all | A fork is of the present, and a query is of an earlier height, so the old rows would have to be put back first. Each fork also makes every later sync copy pages, so a steward could double a node's memory. | not built |
| Keep running totals | The overview is free | Holds and dues change with time alone, and it helps no report or search. | not built |
| Let go of the lock every 256 rows | The ledger already keeps each recent height's rows, so the answer is still of one height. No memory. | A walk must end before the ledger forgets its height: by arithmetic, ten seconds at 6,000 syncs a second. It then fails with `stale_height`, and the client asks again. | **chosen** |

To stay well within that, the overview now reads rows and builds no views, which takes 0.4 to 0.65 s by itself.

The lock was not the only wait. A steward's query also took a turn among the look-ups, of which a loaded node has only one, so members' updates waited behind it. Stewards now use only their own quarter of the cores.

Two more walks were in blocks themselves. Voiding invitations changed every invited account, and now only raises a counter. Beginning a checkpoint copied a pointer for each page, and now copies one for every 4,096 rows, in 40 to 150 µs. The round of dues already took only 256 accounts a block.

An early form of `bench/oldnode -cases reads -nodes 4 -accounts 3000000` ran four nodes, 100 syncs a second and the steward on three cores of a busy machine, once:

| Command | Took | Worst sync in the 10 s before | Worst sync meanwhile |
|---|---|---|---|
| `overview`, three times | 1.2 to 1.6 s | 89, 77, 66 ms | 80, 88, 98 ms |
| `report near-limit`; `report dormant` | 8.4 s; 6.9 s | 61; 73 ms | 72; 114 ms |
| a search with no match | 2.8 s | 115 ms | 156 ms |
| `account list --held` | 20 s | 102 ms | **242 ms** |
| an export of the accounts alone | 25 s | 88 ms | **250 ms** |
| the first 30 s of a round of dues | | 95 ms | 126 ms |

Two missed the aim of 100 ms more than usual. Our guess was garbage collection on the shared cores; it was not shown. The filtered list made garbage for every account that it passed, and no longer does, and a collection now costs half as much.

In a second run, after those changes, the list met the aim, and the whole export still missed it, at 504 ms against 106. So the guess was wrong for the export.

We then logged when each slow sync ended. All fell in the export's last half second, when the steward's command synced its file of 1.2 GB to the disk that the nodes shared. The command now syncs every 2 MiB. These ran in turn against one committee:

| The file is synced | Took | Worst sync in the 10 s before | Worst sync meanwhile |
|---|---|---|---|
| at the end | 43.9 s; 44.0 s | 53; 56 ms | 411; 382 ms |
| as it is written | 43.2 s; 45.1 s | 82; 61 ms | 73; 87 ms |

Once an hour, a block also indexed all unexpired orders again. With a day's 300,000 orders that took 195 to 345 ms (`BenchmarkSweep`, three runs on a busy machine). It now takes only the expired ones out, in 22 to 31 ms.
Spreading that over many blocks would change when a key's quota has room, which is a rule, so it was not done.

## Memory

| Change | Gain, at 9 million devices |
|---|---|
| A device's recent spends are a list of 24-byte slots, and not a ring of 120 bytes | by arithmetic, 0.9 GB if every device has paid |
| Sixteen devices' names share one string | 170 MiB. A collection takes 0.27 to 0.35 s of CPU, and took 0.55 to 0.67. |
| Pages of 8 rows, and not 32 | While a checkpoint is written, a sync copies a quarter as much. Not measured by itself. |
| A second level in each table, and paged arrays in the index | Twenty million vacant numbers take under 400 KB in the ledger, where they took 11 MB, and as little in a generation, where they took 8 MB. |
| A checkpoint leaves out the fields that most devices lack | about 55 bytes for a device that has never paid, and 15 for one that has, by arithmetic |

The second level costs a load for each row. `BenchmarkApply`, run alternately on a busy machine, gave 86, 109 and 123 ns a spend before, and 103, 112 and 112 after, so any loss is within that noise.

`bench/oldnode -cases crowd -nodes 1 -accounts 3000000` sent one real node 690,000 syncs of 39 payments on average, each with an update, a thousand at a time. It had 4.6 GiB when it started, and at most 5.4 GiB.
That is the federation's volume but not its pace: on three shared cores it took 805 s, and no checkpoint fell within it. Its connections were kept open, no receipts were settled, and it had no peers.
By arithmetic, callers can add 0.5 GiB, and a checkpoint of 20 s at 6,000 syncs a second about as much.

**Considered, and not built.** Moving a device's rare fields to another table would save 0.6 GB, and touch most rules of money. Keeping cold pages encoded would save more, but readers would have to decode them under a shared lock.

## Memory while a node indexes

Only a ledger can make postings, so a node that builds its index replays the archive on a second one. With 3 million members each takes 3.7 GiB, so two cannot fit in 8 GiB beside any load.

| Option | Against | |
|---|---|---|
| Fetch the postings from peers | No outcome commits to them, and each node's generations end at other heights. | not built |
| Share the pages that the two ledgers have in common | After years of trade they have none. | not built |
| Map the second ledger's pages from a file | The kernel would write 3 GB back every half minute, for hours, to the disk that votes wait for. | not built |
| Keep its accounts and devices encoded, as a checkpoint does, but for 16,384 pages of each | It is slower. One goroutine uses that ledger, so decoding needs no lock. | **chosen**, for tables of over a million rows |

Garbage was also allowed to reach a fifth of the heap, and is now held near 500 MiB. By itself that took a node's peak at its start from 4,830 to 4,560 MiB.

Each row is the peak of the node that indexed, in `-cases indexing -nodes 4`, beside 690,000 syncs. Its peers had 5.2 to 5.3 GiB.

| Version | Peak | |
|---|---|---|
| A new page for each that is decoded | 6.1 GiB when the run was stopped, a fifth of the way through the archive's syncs | About half of the replay's time went on collecting garbage, so pages are now used again. |
| A slice for each encoded page (2b344df1) | **9.1 GiB** | We guessed that each size of block that the million slices outgrew stayed in use, almost empty. |
| Chains of 64-byte links, and no rows of earlier heights | 6.7 GiB up to the last old block, and **8.7 GiB** in it | One node, stopped a little before its end. So that guess explained at most 0.4 GiB. |

That last block was the cause. The program makes its 12 million old syncs within one millisecond of the ledger's time, so the next block dated all 9 million grants, and no page may be packed during a block. Pages may now be packed while grants are dated.
A test counts the pages that are decoded meanwhile.

We ran the case once more at 8c18c99c, on eight cores of a busy machine. By the end of the 690,000 syncs and 16 minutes of indexing, that node's peak was 6.69 GiB, and its peers' 5.2.
**We stopped it at block 14,184 of 16,499,** since another test needed the machine. The old blocks end by 13,501, so it had passed the one that took 8.7 GiB. But the case has still never run to its end.

Indexing the 3 million members took 323 s from the node's start. With 300,000, nothing is packed: it took 18 s, and the node had 1.7 GiB where its peers had 1.2.

The node's own ledger pays one test for each row that it reads. As a plain call, that kept the compiler from inlining the read, and `BenchmarkUpdate` went from 25 to 38 µs. Inlined, it takes about 27, on a busy machine.

## A device's own past

A wallet verified every handover twice at each opening: once from its site, and once from its own record. It now trusts its record, as it does for its key, and verifies only those of the site's that it lacks. It still decodes each.

An update listed every device that the account had ever lost. Leaving them all out would be wrong: a till's turn depends on the lost devices before it, and the sales of a lost till for staff are for another device to refund.
So an update keeps the eight newest, any that has money, and the few that decide a turn, and gives old tills by number alone. After 115 replacements it lists under 32. A lost device that still ties up credit stays listed, since the member is shown it.

## Each read, with 3 million members

This was one run of `-cases reads -nodes 4`, beside 100 syncs a second, on three cores.

| Command | Takes | The worst sync just before | The worst sync meanwhile |
|---|---|---|---|
| `overview`, the worst of three | 1.6 s | 69 ms | 117 ms |
| `report near-limit` | 13 s | 87 ms | 121 ms |
| a search | 1.7 s | 90 ms | 110 ms |
| `account list --held` | 12 s | 119 ms | 136 ms |
| `levy charge`, and its first ten seconds | 0.1 s | 117 ms | 101 ms |
| `export` of 3 million payments, the worse of two on sixteen cores | 45 s | 61 ms | 87 ms |
