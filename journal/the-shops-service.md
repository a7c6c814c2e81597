# The shop's service

**The problem.** A web shop had to run `sync` in a loop and read `bills_paid`, which tells of each bill once. If the shop died just then, or another command synced first, it never heard.

## Where events come from

| Option | Verdict |
|---|---|
| The service compares each sync's result with what it knew | Not built. A kill between the sync and its own write loses the event, and it misses what other commands do. |
| The table writes the event in the transaction that causes it | **Chosen.** `Table.file` is the only writer of rows, so one hook sees receipts, syncs, refunds and accepted losses. |

A cursor is the table's version and an index. A plain count would start again if the table were lost, and a shop would then pass over new events without a word.

Webhooks have an outbox with a row for each event. One cursor would be simpler, but a single event that the shop cannot take would then hold up every order.

## When the table is lost

[Bug 1582](bugs/1582-a-lost-table-drops-or-repeats-events.md) dropped events, or repeated them under new ids.

| Option | Verdict |
|---|---|
| Keep events and bills in the record | Not built. A year's are 380 MB, and every command reads the record whole. |
| Note in the record how far the statement was told, and go on from there | Not built. It repeats nothing, but loses each event that the shop had yet to read. |
| Tell of every payment again, under an id that follows from the fact | **Chosen.** |

The fact is the payment and its state. It leaves out the bill, since a payment that was told as `bill.confirmed` comes again as `incoming.confirmed` once its bill is lost. So a bill has an event for each payment that changes, and not one for each transaction.
It includes the last accepted loss, or a shop would pass over a payment's second confirmation and leave it pending.

At first the old cursor was refused, since a shop that trusts its cursor need not be checking ids. That stopped a polling shop until somebody stepped in, and it then had to check ids all the same. The cursor now leads to `events.lost`, as a webhook does.
Mending one damaged row of a year-old shop took 44 s and 2.1 GiB, in one run.

### Copies of bills

| Option | Verdict |
|---|---|
| Derive a bill's reference from its name | Not built. The reference carries a date, and would not give back the amount or the list of what is unpaid. |
| Copy only what was asked | Not built. Every paid bill would read as open until a year's statement had come, and would then be told of again. |
| Append the whole bill to a second file at each change | **Chosen.** Only a new or cancelled bill is synced, since the statement brings the rest again. |

We ran the old shop's benchmark with ten sales a day, alternately, on three cores of a machine whose load was about 150. With 16 callers it took 216, 228 and 196 sales a second without the copies, and 221, 239 and 161 with them. One caller had 45, 52 and 43 against 43, 44 and 32. The noise hides the cost, which is one more sync in ten.
Restoring 365,000 unpaid bills took 23 s, and the process peaked at 1.1 GiB. The device does nothing else meanwhile.

A bill with no name has no copy, so that a till's requests cost no more. Nor has a browser, whose records all lie in one database.

## A bill that is paid twice

Two members cannot see each other's payments, and a spend that is saved must be confirmed. The ledger cannot tell a payer who had signal from one who had none, so refusing the second would also refuse a receipt that a till has called good.
Payers with signal could first reserve the bill at the committee. That takes a new command and a row for each bill on every node, and lets anybody who has seen a link block it. We did not build it.
The shop was told only by `paid` being more than `asked`. A bill now has its `excess`, and `bill.overpaid` says when that is confirmed.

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

The benchmark now times the two shops in turn, three times. All these runs have 1,460,000 bills and 4,000 sales, on the same three cores.

| Code | Machine's load | Sales a second, new | Old | Old, one caller | Old hears, worst |
|---|---|---|---|---|---|
| 429b8a2c, under the profiler | 34 to 48 | 309, 297, 248 | 252, 257, 219 | 56, 55, 53 | 767 ms |
| With a spare copy of each receipt | 41 to 82 | 206 | 180 | 39 | 510 ms |
| The same, in turn with the next row | 74 to 110 | | 174, 204, 253 | 27, 35, 57 | 491 ms |
| The file stays open between transactions (84fc3b7c) | 71 to 110 | | 152, 292, 244 | 35, 69, 58 | 390 ms |

So age costs about 15%, and not the two thirds that the single run suggested. In the old shop's profile, faulting pages in and unmapping them took a quarter of the CPU in the device's turn.
Leaving the file open removes that, but the machine's other work hid any gain, so we took it out again.

Later the benchmark ran on an idle 32-core machine.

| Code | Sales a second, new | Old | Old, one caller | Old hears, worst | Old stores |
|---|---|---|---|---|---|
| d2daf9ed | | 464, 433, 531 | | | |
| e38b3340 | 488, 464, 416 | 210, 375, 384 | 37, 78, 78 | 571 ms | 390 MB |

So the old shop became slower between the two, by a fifth at the median. We have not found which change did that.

**What is left.** Time 84fc3b7c, and the copies of bills, on an idle machine. One try at the copies gave no figure, since we allowed each run only 70 s. A shop with 20,000 bills a day (`SALES=20000`) has not been run.
