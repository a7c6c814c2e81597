# A review of the screens, the files and the till's later changes

A model that wrote none of it tried c264df06 with four real nodes, the command lines of that commit and of the release, and Chromium at a phone's size.

## What did not hold

| Bug | Fault |
|---|---|
| [1685](bugs/1685-an-old-page-hides-rows.md) | Damage to an older page of a large table hid rows. |
| [1681](bugs/1681-a-failed-upgrade-keeps-the-disk-full.md) | An upgrade that filled the disk left it full, and began again at each operation. |
| [1686](bugs/1686-a-busy-till-misses-a-repeat.md) | A busy till paid slowly, and missed a repeated payment. |
| [1682](bugs/1682-invoice-repeats-a-reference.md) | `Device.Invoice` could repeat a reference. |
| [1680](bugs/1680-an-updated-till-asks-for-an-update.md) | An updated till still asked for an update. |
| [1684](bugs/1684-a-closed-account-is-told-to-fetch.md) | A closed account was told to fetch its money. |
| [1683](bugs/1683-grouped-account-numbers.md) | Account numbers with grouped digits were refused. |

## What held

- **Names and notes.** Names of 64 letters opened in Thai, Hindi, Tamil, Russian and four-byte Chinese. So did Persian and Sinhala with joiners. A released command-line till kept a receipt with a long note as pending, settled it, and never called it forged. It also settled a receipt that followed 1,500 of the longest notes. No released wallet was tried.
- **Files.** A list of members and a list of wages were each saved in 60 other ways. None was misread. The refusals gave their cause, and those of a row gave its line. `1.25050E+03` is still refused, since a spreadsheet rounds what it shows so.
- **Money.** A lowered limit, a pending cap, a leaver, a used reference, the month's trade and a till for staff were right on the command line. Their tests in a browser passed, as did those of the camera, the clock and the database's connection. We looked at 30 of the screens, in English or Spanish.
- **Operators.** Against a mock authority on loopback, `status` and a metric warned of a certificate that was not renewed, and the log gave the cause of a failed validation. With two of four nodes away, the one that we asked was not ready. We did not try slow disks or clocks.
- **The layout of bbolt.** No sound file was called damaged in 2,400 random transactions, before or after the fix of 1685.
- **The upgrade.** A released till with 25 unsettled receipts paid and synced while its files could not grow. Its upgrade was then started 33 times, with a kill 2 ms later each time, until one got through. All 25 settled, and none was good twice. A limit on the size of files stood in for a full disk.
- **Stories.** In 150 stories, every screen that was reused equalled a fresh one.
- **Short receipts.** A payee keeps one as pending, and is told that it may never be paid. That is true if the payer never syncs and never sends the text.
- We only read the spares, `Together`, the log's search and the minute for which entries are kept, and found nothing.

We agree that no page can close [1300](bugs/1300-a-power-cut-on-an-iphone.md). A wallet could refuse to pay after any unclean end until it has synced. But a killed app looks the same, so that would break the promise to pay with no signal.

## A till after a month

These are medians from `BenchmarkOldTill` with 30 days, on three cores of a very busy machine. Each column is one run, and each cell has the new till and then the old one.

| | Before the fix of 1686 | After it |
|---|---|---|
| A sale | 0.42, 0.41 s | 0.40, 0.40 s |
| Opening | 2.9, 2.7 s | 2.7, 2.9 s |
| Paying a request | 0.59, 0.90 s | 0.61, 0.61 s |
| A sync | 0.93, 1.02 s | 0.97, 1.04 s |
| A search's first result | 0.09, 0.41 s | 0.13, 0.80 s |
| A sale on the command line | 51, 66 ms | 57, 71 ms |

Four of the old till's ten searches took over a second, and the worst took 2.9 s. Each sought an amount that one sale in 3,000 has. The command line is about a quarter slower on the old till; we suspect the check of the layout, and did not time that alone.

## What is left

- By our reading, a disk with room for the new table, but not for the new record, refuses payments until some room is made.
- A command still copies the history twice while there is no room, since nothing on the disk remembers the failure.
- The rest of a bill that needs a new reference draws one without looking in the table.
