# One table of sales

## The problem

Twenty functions in ten files decided what state a sale was in, and four stores held it: the inbox in the device's record, the shelf, the history's pages and the wallet's notes.
Verdicts were stored and then patched, so each fix bred another. Bugs 299, 877, 883, 884 and 885 had each been tried and given up, because the patch broke something else.
Nothing was indexed. In Chromium at a quarter of its speed, a till whose account has 20,000 sales a day took 20 s for a sale after a week, and 63 s after a month.

## The design

[device.md](../docs/device.md#the-table-of-sales) describes it. A row holds facts, `Judge` derives the state, and `Table.file` is the only writer of rows. It works out the index entries and totals of the old and the new row from `Judge`, and writes the difference. So no other code can leave an index stale.

| Choice | Taken | Why not the other |
|---|---|---|
| A row's key | its date, and the device's own count | Keyed by payer, number and hash, each sync would write to as many pages as it has lines, and each list would be a join. Only a 20-byte index entry is scattered now. The date is the payer's only within bounds that the till or the ledger sets, which is what ends 884. |
| What was wrong with a receipt | a set of findings, of which the worst gives the reason | One stored reason had to be patched when stretches arrived, or the statement listed the payment. |
| The device's own payments | in the log alone, until the statement has them | Copying them into the table would give a payment two commits, and let a damaged table stop paying. The cost is that a list merges in the log's tail. |
| A loss | one pass over the rows rebuilds the indexes, and changes no fact | Testing stamps on reading gives each row's state, but cannot say which rows to ask about, or keep totals. The record's few facts are stamped too, and tested on reading. They were first rewritten together at each loss, which made a folder of the old format upgrade itself before it could pay again. |
| A stamp | epoch and height; any accepted loss ends all earlier ones | We first meant a fact below the restart's height to survive. But nodes that were rolled back may use those heights again before anybody notices. |
| The window | a grant's lifetime, or 50,000 rows if that is more | A window of time alone would take a household's history off its phone for no gain. |
| Forgetting | a bill, its parts and their refunds together | One part at a time makes a paid bill look owed. |
| A gap | starts at a height, with a new kind of cursor | Each gap used to be fetched from the newest line down. Under version 1 of the rules it still is. |
| A damaged table | salvage what can be read, and doubt earlier receipts | The history used to mend itself, and it now shares a file with the receipts. Failing until somebody moves the file would stop a till for one bad old row. |
| The upgrade | copy, then rewrite the record, then delete | Moving page by page would need less room, but the wallet's dates and the counted parts belong to lines on any page. |

`not_added_up` went, because one transaction keeps a receipt and adds up its bill. That also ends the race of two tabs that each scanned half of a bill.

## Wrong guesses

- We meant to cache a long receipt's stretches. They are counted back from the payment, and sign its total, so each differs from the last receipt's.
- A request's row was first dated by the till's last sync. A till that had been offline for two weeks then dropped its new requests at the next sync.
- After damage, a till first doubted every receipt whose grant was older, which is every customer for up to two weeks. A request that was made since is exempt. That still doubted the sale under way, which release 1.0.0 called good, so the log now notes the date of the latest request that has had a payment, and later ones are exempt too.
- We hid an open bill if the statement lacked its parts, as the old code did by accident. Tidying then took the bill for closed, and dropped it.

- A refusal was first final until the next loss. But a device that was unknown can regain its number, and its sales are then paid. A line with a later stamp now voids the refusal. A model's review of the real programs found this.

- The same review paid a name twice by deleting the table, so the record now keeps 11 bytes for each lasting name. It also had a counted part called good after an upgrade from a folder with no history, so the old runs of counted parts are kept.
- Salvage first read each kind of row only from its two ends. With one bit flipped in each of 200 tills' files, 9 lost all 12 of their unsettled receipts, and 5 reported a sale twice. A folder's salvage now also scans every page for rows with good checksums, and doubts the open receipts. Of 50 more tills, none lost a receipt, one lost a hand-in, and two reported sales again, each with its warning.

## What it costs, and what is missed

These are single runs on four cores of a shared machine. [performance.md](../docs/performance.md) has the wallet's times.

| | Measured |
|---|---|
| A receipt in the lab: keep, plan, apply (`BenchmarkSettling` in `device`) | 1.5, 1.0 and 1.6 µs |
| The lab's devices in `reconnect` at scale 0.01 | 22.6 s of CPU, against 29 s just before |
| The 500th and the 10,000th payment with no signal, on the command line (medians of 20, alternating) | 21 and 54 ms |
| Lines of Go in `device`, `client`, `member` and the wallet, without tests | about 16,500, against 12,653 before |

We wanted the 10,000th payment to be as quick as the 500th. Finding entries in the log no longer depends on its length. But that receipt has 19 stretches to seal and sign, and is half a megabyte. Only a change to the protocol would end that.

We also wanted fewer lines, and have a third more. About 1,400 are the ordered store, and about 600 the upgrade. The window, salvage, `device move`, names and searching beyond the window are new too. The rules for receipts and bills did not shrink, since every case is still held.

## A second pass

All of these ran on three cores of a busy machine, at ab03683f.

**Paying with a long log.** The record now keeps the heads of the log's marks, so opening hashes only the entries since the last compaction. A tail is encoded without a list of its entries. Stretches are sealed on every core, and a receipt is encoded into a buffer of the right size.
The table has medians of 41 runs of `tallyline pay REQUEST AMOUNT`, with the two builds taking turns. Each cell is about the 500th payment, and then about the 10,000th.

| Change | Before | After |
|---|---|---|
| The heads and the tail | 33, 77 ms | 31, 62 ms |
| All four, beside another job | 40, 84 ms | 35, 61 ms |
| All four | 32, 68 ms | 29, 50 ms |

The last two changes gained too little to tell from the noise. The target is still missed, because each such receipt seals 19 stretches afresh and is 445 KB of text.

**Settling.** `Questions` and `Settle` decode every row into the same memory. In three alternating runs of `BenchmarkSettling`, planning took 4.7, 3.9 and 3.6 µs a receipt before, and 1.9, 1.7 and 3.1 after. Applying took 7.0, 4.4 and 5.6 before, and 3.3, 2.1 and 6.2 after. The step that did not change varied as much, so the gain is not proved. A sync also no longer verifies the three signatures on the device's own name card, which was not timed.

**Upgrading a busy till.** The release's own code aged a till for 30 days, with some look-ups stubbed out to make that quicker: 600,000 lines, 56,000 kept receipts and 153 MB. Its folder was upgraded in 18 and 20 s, with 124 MB of memory, and then took 118 MB.
Chromium took 82 s at its full speed, in one run. We did not time it slowed; a cheap phone would need several minutes, and would begin again if the wallet were closed. Natively, a third of the time goes to adding rows, and over a quarter to decoding the old JSON.

**A migrated successor** did not wait, until [2320](bugs/2320-a-migrated-successor-does-not-wait.md) was fixed, for the lease of [435](bugs/435-lost-till-still-in-use.md). We considered exempting only payments from before the upgrade. But a lost device that never finds signal still runs the release, which has no lease, so the wait would buy no guarantee.

**Lines.** We count every file but tests and test data in `device`, `client`, `member`, `web/internal/wallet`, `web/internal/vault`, `web/cmd/wallet` and `web/static/wallet`. That gives 16,758 at the release, 21,154 with the table, and 22,192 at ab03683f.
[The exchange](one-exchange.md) added 164 of those, the record's stamps 88 and the changes above 58. A search for repeated runs of five lines found no shared logic, and one for functions that nothing calls found next to nothing. Going below the release would take giving up features, such as the ordered store, the upgrade or salvage.

**Checks.** 2,750 stories and 28 markets passed, each from seed 4100001.

## A third pass

All of this ran on three cores of a busy machine.

### Damage

Release 1.0.0 kept unsettled receipts in its log, so one flipped bit there stopped the whole device with `corrupt_log`. It lost everything, but never in silence.
Each receipt that is not paid now has a spare, with its hand-in, at the far end of the keys. A browser's tree gives spares pages of their own, and its pages can be scavenged. We did not put receipts back in the log, since every command would read them all.

We guessed that spares would be enough. A test that flips each bit at the start of each page showed otherwise, because bbolt believes its own page numbers. It wrote a page gigabytes past the end, ran out of memory in a circle of pages, and showed an empty table.
So `boltfile` checks the layout whenever another handle has written. We considered a file of checksummed pages in bbolt's place, and did not build it: one bit would cost a whole page of bills.
The check reads every branch, but only the leaves among the last 128 pages. In a larger file, a wrong count in another leaf can still hide rows that are not open receipts, and a wrong length there may still crash a command. [Those leaves are now checked too](bugs/1685-an-old-page-hides-rows.md).
Its first form kept every page that it read. A month-old till's sale then took 87 ms on the command line, against a new one's 38. It now reuses its buffers, and that sale has not been timed again.

A migrated successor has been spared the 14 days since 91dfc39d.

### A long log

`BenchmarkLongLog` in `web` gives these medians, of about the 500th payment and then the 10,000th. The two take turns, but the builds did not.

| | Before | After, in two runs |
|---|---|---|
| Paying in the wallet, slowed | 405, 1,195 ms | 482, 531; 465, 543 |
| Its first screen's figures | 225, 711 ms | 185, 295; 183, 279 |
| The command line | 18, 34 ms | 33, 40; 19, 25 |

The wallet sealed stretches that no QR code could hold, and now does so only when the text is copied. If the payment is confirmed before that, the short receipt is all there is. Lists also make rows only of the entries that they show. These two were not timed apart, and gained nothing on the command line.
There, rewriting a growing log sooner and reading it in one piece took 38 ms to 32, and collecting less garbage took that to 27. It still seals and prints 424 KB.

### The upgrade

The wallet shows a bar. In single runs of `BenchmarkUpgradingABusyTill`, transactions of 10,000 steps and less work for lines beyond the window took Chromium from 77 to 53 s, and the pages written from 34,308 to 18,335. A quarter of the rest is the old JSON.

### Lines

    git grep -c '' COMMIT -- device client member web/internal/{wallet,vault} web/cmd/wallet web/static/wallet ':!*_test.go' ':!*/testdata/*'

| | ded9d1a5 | d2daf9ed | b0c84297 |
|---|---|---|---|
| `device` and `folder` | 6,045 | 5,130 | 5,222 |
| `device/sales` | | 4,531 | 4,900 |
| `device/ordered` and below | | 1,428 | 1,638 |
| `member` | | 1,477 | 1,546 |
| `client` and below | 4,681 | 5,058 | 5,178 |
| The wallet's Go | 2,538 | 2,433 | 2,445 |
| Its screens and words | 3,494 | 4,403 | 4,411 |
| All | 16,758 | 24,460 | 25,340 |

By whole files, about 2,560 of the 8,582 new lines are later features: business 1,928, words 250, the lobby 197, long notes 149 and the lab 39. About 2,520 came with the table: the store 1,638, the upgrade 616, salvage 163 and moving 101.
The other 3,500 are in files that serve both, and we did not split them. So the table is larger than what it replaced, even with no later feature.
Searches for unused names and repeated runs found next to nothing. One way to replace a store, and transactions that need not refuse, saved about 45 lines, and the fixes above added several hundred.

### Checks

A hundred stories took 27, 28 and 31 s of CPU, and now take 12, 14 and 14, in turns. Collecting less garbage gave 16 s by itself. The rest is from not opening a device again whose records, table and clock are unchanged.
At 2b344df1, 300 stories from seed 7310001 passed, and so did markets 7320001 and 7320002. The planted bugs `market-made-good-twice`, `hardship-informed-too-soon` and `news-misses-a-line` were each caught at the first try.

## The year, timed again

The last run had a month-old till's sale at 71 ms on the command line, against a new one's 57. The target is within 20%. That was a median of five, so `BenchmarkOldTill` now times 40, with the two tills taking turns.
Each pair below is a new till and then the old one, in ms. They are the medians of single runs, on three cores of a crowded machine.

| | A year, at c289e1d7 | 30 days, at 25211250 | Target |
|---|---|---|---|
| A sale in the wallet | 382, 373 | 359, 363 | 600, and within 20% |
| Opening | 2,707, 2,743 | 2,413, 2,674; the worst was 3,246 | 3,000 |
| Paying a request | 506, 542 | 544, 503 | 800 |
| A sync | 764, 977 | 896, 860 | 1,500 |
| *Today* | 160, 195 | 200, 173 | 1,000 |
| The first search after opening | 90, **1,330** | 83, **1,102** | 1,000 |
| Later searches | | 75, 291; the worst was 1,156 | 1,000 |
| A sale on the command line | 63, 70 | 39, 46 | within 20% |
| Paying on the command line | 24, 35 | 18, 21 | |

**The command line.** Elapsed times varied too much, so we also read each command's CPU time, in 31 turns on the year-old folder. Requesting took 15.1 and 17.3 ms, receiving 18.8 and 19.8, and paying 15.8 and 18.6. So age costs about 2 ms a command, or 9% of a sale.
By our reading that is the check of every branch in a file of 147 MB. We kept it, since it is what notices a wrong page number.

**The 10,000th payment** took 43 ms against the 500th's 42 in `BenchmarkLongLog`, and 46 against 41 in 41 more turns. Waiting for a busy disk hid the gap, for their CPU times were 32 and 21 ms. The wallet took 600 and 510.
Of that command's CPU, 20% seals and signs 19 stretches, 7% encodes and prints 423 KB, and 6% loads the log. We suspected that it rewrote the log each time, since the kernel charged it for 776 KB of writes, but a trace showed 301 bytes.
Stretches are counted back from the payment, so none can be used twice. Counting them from the grant would allow that, but changes what a receipt signs, and we did not try it.

**The first search misses its target.** It looks for one sale in 3,000, in steps of 2,000 rows. Natively a row takes 6 µs, and no part of that stands out. Later searches take a quarter as long, so we infer that the first waits for pages to be read and decrypted one at a time. Reading ahead was not tried.
Until the second run, the old till's search went on while the next steps were timed, which may have slowed the new till's opening in the first.

**Lines.** There are 25,995 at fa82c34c: `device` and `folder` 5,456, `sales` 5,075, `ordered` 1,729, `member` 1,552, `client` 5,298, the wallet's Go 2,461, and its screens and words 4,424.
We had the type checker list every function, method, field and constant that no shipped code uses, natively or in the wallet. Each one implements an interface, is a field of JSON or of a stored format, or serves the lab, the tests or other Go programs.
Searches for unused words and styles found none, and the longest repeated logic was five lines. All the code that names release 1.0.0 reads its data or trades with its wallets. So nothing was deleted.

## What is left

- Package `device` repeats the names of the table's states and codes as aliases.
- `lab/story` and the markets use `Light` devices, which keep no statement. Only the random stories in `member` and the browser's storm cover the table with one.
- Tests that forge receipts, stage a rush or script the nodes are still Go, in `client` and `device`. The rest are transcripts in `member/testdata`.
- The pass after a loss is one transaction, and was not timed on a full table.
- A table that cannot be opened for another reason than damage, such as its file's owner, fails a sync.
- A shop's service will need an index by order of change, for events after a cursor.

## A test that raced the wallet's timer

`TestLong_ANewTillOfAnOldAccount…` failed once at 066b2d37. It waited 90 s for a routine sync that is 30 to 90 s away. With the longest rest forced it failed every time, so e9e963cc lets it wait for that rest as well.
