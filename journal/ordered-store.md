# The ordered store, and the wallet on it

[The table of sales](table-of-sales.md) needs rows in the order of their keys, with transactions, in a browser, in a folder and in the lab's memory. `device/ordered` is that store, and one contract test runs on each kind, in three browsers too.

## In a browser: rows or pages

The plan was to use IndexedDB's own key ranges. But the wallet encrypts what it stores, and a key that IndexedDB can sort gives away its order, so a thief with the files could count each day's sales and each payer's visits. A row that a browser lost would also look like a sale that never happened.

We timed both ways in JavaScript alone, in Chromium 156 on four shared cores, in turns and three times each. The script was not kept. It stored 20,000 sales in ten strict transactions, and then read and decrypted them all.
As rows, a sale was 110 bytes and three index entries with random keys. As pages, each transaction added 22 pages of 16 KB and rewrote 400 more, which stood for a whole scattered index.

| | Writing, s | Reading, s | Stored just after, MB |
|---|---|---|---|
| IndexedDB's own rows | 6.2, 5.6, 5.9 | 0.32, 0.47, 0.33 | 13, 8, 8 |
| **Encrypted pages** | 1.2, 1.6, 1.2 | 0.06, 0.05, 0.06 | 38, of which 10 were live |

Pages won, though the browser holds on to overwritten ones until it tidies up. They cost a B+ tree of our own, of about 400 lines, since bbolt needs a mapped file and does not run in a browser.
A page is bound to its number, and its parent names it, so one that is lost, damaged or moved is noticed. An older version of one page is not. The files still show how large the table is.

A tab keeps up to 24 MB of pages in memory, and forgets them when page 0 shows that another tab has written. That page has a random mark besides its count: a commit that a tab has seen can be lost, and the next one has the same count.

## In memory

The same tree serves, with pages of 2 KB that have no pointers in them. It changes them in place, and undoes a failed transaction row by row. Copying each changed page would have been simpler, but was not tried, because the lab makes a hundred million rows.
A row takes 16 bytes beyond its key and value, and a transaction with two rows took 1.4 µs.

## In a folder

bbolt locks its file for as long as it is open, so the store opens it for each transaction. A read then took 44 µs, and a write 0.8 ms.

bbolt goes back one commit, without a word, if its newest meta page is damaged. We could have noted each generation in the device's log, but that only notices the loss. A second, empty commit makes both meta pages name the same rows, so nothing is lost. It costs two more syncs.

bbolt has no checksums on its other pages, so each row has one. A search that finds nothing checks the rows on both sides, or a row whose key was damaged would look missing.

## The screens

The wallet's own merger, notes, dates and sums are gone. A screen passes a question to `follow`, which asks again after each change in any tab and draws only a different answer.

Two questions are split in two, because their answers count payments as told. `Arrived` only looks, and `Notice` counts. `Review` counts only when it returns a new verdict. In our first draft it counted at every look, and the receipt of a part that the seller had never been shown would have been "Not a new payment".

What went wrong on the way:

- A request and a verdict no longer wait for the first screen's figures. We did the same for paying, and a browser test then caught an older balance overwriting the new one. Views that were asked for before a payment are now dropped.
- The history drew its *Show more* button again at every change, and so lost a key press. It now leaves alone what has not changed.
- An idle account's table had no head, so it could not tell that a loss had been accepted since its last sync.

## A till after a year

[The figures](../docs/performance.md#a-busy-till) come from `BenchmarkOldTill`. In its first year-long run, on a quieter machine, the old till took 0.35 s for a sale, 2.2 s to open, 0.86 s to sync and 0.30 s to search; the new one took 0.32, 2.1, 0.76 and 0.08. Release 1.0.0 took 63 s for a sale after a month, in an earlier program with the same trade and the same slowing.

Signing and confirming seven million payments would take hours, so the year's payers are made up. Their requests, receipts, answers and lines go through the table as real ones do, but no signature is checked and the ledger never sees them. Every one is paid, whole and at once. The timed sales are real.
The pages are then copied into the browser, so the figure for storage leaves out the overwritten pages that a browser has yet to tidy up.

The table took 75.5 MB after one month, 83.8 MB after six and 85.0 MB after twelve. By our reading, what still grows is one name for each member and one number for each device, so the membership bounds it.
A run with 30 days, on a quieter machine, gave 0.25 s for a sale at either age, and 1.5 and 1.6 s for opening.

Two costs were outside that benchmark. The first screen looked up every unsynced payment in the table: 62 ms natively at 10,000, against 3 ms at 500. It now looks up only those that it lists, and a receipt no longer waits for it, but it still reads the whole log.
A till also fetched one page of 2,000 lines with each routine sync, so a day's sales needed ten minutes of signal. It now goes on until the member touches it.

## Wallets of release 1.0.0

The database moves to version 2, which closes it in any tab of the old release for good. The device's own upgrade then copies the lists into the table.
[Three frozen wallets](../testdata/frozen/README.md#wallets) must show all that the old release showed, after a kill before and after each write, and with no room. The upgrade of a large wallet was not timed in a browser.
