# Paying many at once

**The problem.** A payroll was a shell loop around `pay`. Run twice, it paid twice; killed or short of credit, it paid some.

| Option | Verdict |
|---|---|
| Name each row (`NAME/17`), and pay them one by one | Not built. It needs two syncs of the disk for each row. Another payment can take the credit halfway, and a file that is edited after a kill shifts the rows' names. |
| Write all the entries and the batch's name as one record | **Chosen.** The storage already promises that a record is there whole or not at all, so there is no halfway to resume from. |

A batch signs no receipts. Each would carry all the unsynced entries before it, which is why 10,000 single payments took 80 s.
The name's digest covers the rows in their order. A sorted copy of the file therefore fails with `name_used`, which is safe, and each line keeps its entry's number.

Rows that are the same are each paid. Refusing them would stop two equal tips, so `--preview` and the answer point them out.

| Rows | `pay --batch` | The same again | The sync |
|---|---|---|---|
| 10 | 13 ms | 12 ms | 72 ms |
| 1,000 | 16 ms | 18 ms | 142 ms |
| 20,000 | 132 ms | 130 ms | 1.97 s |
| 1,000,000 | refused in 0.27 s | | |

Those are single runs at 655ace47, with seven nodes on the same three cores of a busy machine. At a96ddb8f, the three batches took 11, 16 and 107 ms, and their syncs 74 ms, 108 ms and 1.17 s.

We tried 62 rewritings of one file, as spreadsheets and people make them. None was misread. Nineteen were refused with their cause, among them `1.41250E+03`, `$1412.50` and a row of totals.

A name is compared without its case, since whoever types `W03` for `w03` means the same wages. The device does that, and not the command, so that the shop's service agrees with it.
Two ids of a shop that differ only in case thus fail with `name_used`, or count as a repeat if payee, amount and ref are all the same.

## A comma inside an amount

We had thought that the row `10000119,12,50` could not be told from a good one, and let it pay 12.00. It can still be refused ([1562](bugs/1562-a-comma-cut-an-amount-in-two.md)).

| Option | Verdict |
|---|---|
| Refuse any two cells that could be one amount | It would refuse most imports with whole numbers, such as a limit of 500 before a balance of 120. |
| Judge by the file's other rows | Other rows with numbers for refs prove nothing about this one. |
| **Refuse them, unless the next column is known to hold such numbers** | Chosen. A batch has no such column, so the honest row `10000119,40,101` must say `40.00`. |

An import still believes a number in its column of balances, since a stray one spoils their sum, and a whole number as a limit or an old number. So under `name,limit,member_no`, the row `Ada,1,250` is member 250 with a limit of 1.00.
A file of limits believes the amount that a report puts after the limit.

A review found that this refuses payrolls as a spreadsheet saves them, with whole wages before a column of hours, and that the advice was no help there: a spreadsheet turns a typed `380.00` back into `380`. The refusal now names the column to save with two decimals.
It also believes `0,500` and `2027,500`, which nobody writes for one amount. `380,40` is still refused, since the same bytes could mean 380.40.

## The wallet's question

The wallet asks if the account paid the same member the same amount within an hour. It does not compare requests or notes, because the usual double payment is a seller who saw no receipt and made a new request.
The question is on the screen that confirms, with the first payment's receipt as the main button, so a second fare costs no extra step. It is asked when the payment is drafted, so two tabs that have both drafted it are not asked.
