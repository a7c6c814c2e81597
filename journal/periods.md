# Exporting and auditing a period

**The problem.** Both began at block 1. At 6 million blocks an export took 51 s and 1.8 GB, and an audit 118 s. By extrapolation, year five would take 1.5 hours and 197 GB, and 3 hours.

## An export needs only balances

| Option | Against | |
|---|---|---|
| Subtract later payments from today's balances | An old period costs all the time since. | not built |
| Read them from a monthly checkpoint | A period could begin only there, or the file would carry up to a month of other payments. A node that was emptied has no old checkpoints, so it could not co-sign. | not built |
| Keep running balances in the index | One more scattered write for each spend, on the one goroutine that orders them | not built |
| Save a sheet of balances in the index now and then, and roll it forward | Each posting is read once more, in the background. | **chosen** |

Any node with its index can then give the balances at any moment, wherever its own sheets fall, so f+1 nodes sign them like any answer. A sheet is due after a million items, or two for each account if that is more, which keeps its share of the disk the same at any size.

The closing balances of a past period come from the postings too, so hledger's check of them is no longer a check of the ledger against its index. For a period that runs to the present it still is. Days are in UTC, since `verify` must make the same bytes on any machine.

## An audit needs the whole state

Outcomes do not commit to the state, and adding that would change every receipt. But nodes already [sign each checkpoint](snapshots.md). So a node keeps a hard link to each month's last, and backups copy those: about 2 GB a year, beside 70. Keeping every checkpoint would be over 100 GB.

An opening rests on f+1 signatures, where a block has 2f+1. So an audit compares every opening that it passes with its own replay, and a chain of yearly audits is as good as one from block 1.

A mirror does not replay, so it fetches one signed snapshot in each month, as an emptied node would. It takes two pieces a second, to leave its line to new blocks. Its opening is the month's first, so an audit may replay a month more than on a node. We have not measured its lag during a fetch at full size.

**Left.** A node that was emptied does not make its old openings again, a mirror has none from before it began, and a release that changes the checkpoint's format cannot read the earlier ones. An audit then starts from block 1: it is slower, and still right.

## Measured

Four real nodes had 30,000 accounts and a million blocks of one spend each, over 347 days. They shared three cores with other work, so each figure is of one run, and CPU time is given where it was taken. The ledger was made by `bench/oldnode`'s ager, changed to sign each sync and to space blocks 30 s apart.

| | All | 31 early days | 30 late days |
|---|---|---|---|
| Export | 17 s, 246 MB | 2.7 s, 30 MB | 5.4 s, 29 MB |
| Verify, CPU | 5.6 s | 0.8 s | 0.8 s |
| Audit, CPU | 78 s | 9.1 s | 6.7 s |
| Blocks that the audit replayed | 1,000,130 | 116,085 | 95,449 |

The late export was slower, probably because that ledger was short enough for its balances to be rolled forward a long way. hledger accepted an export of the last week.
