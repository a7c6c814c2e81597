# The shop's service

**The problem.** A web shop had to run `sync` in a loop and read `bills_paid`, which tells of each bill once. If the shop died just then, or another command synced first, it never heard.

## Where events come from

| Option | Verdict |
|---|---|
| The service compares each sync's result with what it knew | Not built. A kill between the sync and its own write loses the event, and it misses what other commands do. |
| The table writes the event in the transaction that causes it | **Chosen.** `Table.file` is the only writer of rows, so one hook sees receipts, syncs, refunds and accepted losses. |

A cursor is the table's version and an index. A plain count would start again if the table were lost, and a shop would then pass over new events without a word.

Webhooks have an outbox with a row for each event. One cursor would be simpler, but a single event that the shop cannot take would then hold up every order.

## Speed

A transaction syncs the disk four times, and the log's note of it twice more. At the 0.5 to 0.7 ms that a synced write took on this disk, a sale's three transactions would take about 9 ms.
So `Device.Together` gives all waiting calls one transaction, the note that a verdict was told shares the next one, and a new bill is not noted in the log. That leaves ten syncs for a lone caller's sale, which caps it at 140 to 200 a second here.
Going beyond that needs a write-ahead log in front of bbolt, which we did not build.

In a profile with 16 callers, the service used about 2.9 ms of CPU for a sale, and 1.9 ms of that in the device's turn. The receipt's votes were 0.3 ms of it, so they are now verified before the turn. The gain of that, and of the unnoted bill, was not measured alone.

**A wrong guess:** that one loop could both hand in receipts and read the news. With 16 callers the news waited behind the hand-ins, and would have waited longer as the backlog grew. `Hear` now runs beside `KeepUp`.

Every run was on three cores, shared with the seven nodes and the customers, of a machine whose load was 75 to 150. So the rates say more about the neighbours than about the service.

| Run | Bills in the old shop | Sales a second, new; old | With one caller | Hears while busy, median (worst), new; old |
|---|---|---|---|---|
| One loop, 400 sales | 146,000 | 333; 153 | 67; 42 | 104 ms (147); 211 (507) |
| One loop, 3,200 sales, under the profiler | 73,000 | 155; 179 | 58; 49 | 538 ms (933); 647 (1,170) |
| Two loops, 2,400 sales | 36,500 | 164; 194 | 48; 38 | 159 ms (383); 170 (311) |
| Two loops, 4,000 sales, at 52de32f9 | 1,460,000 | 353; 117 | 83; 25 | 100 ms (313); 208 (606) |

**What is left.** Run `make bench BENCH=old-shop` three times on an idle machine. If the old shop is really slower, look first at bbolt, which is opened, mapped and closed for each transaction, and writes its whole list of free pages at each commit.
The hand-ins also read their receipts in one transaction each, which was a tenth of the time in the device's turn. A shop with 20,000 bills a day (`SALES=20000`) has not been run.
