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

Those are single runs at 655ace47, with seven nodes on the same three cores of a busy machine.

We tried 62 rewritings of one file, as spreadsheets and people make them. None was misread. Nineteen were refused with their cause, among them `1.41250E+03`, `$1412.50` and a row of totals.
One mistake cannot be seen: under `account,amount,ref`, the hand-typed row `10000119,12,50` is a good row that pays 12.00.

## The wallet's question

The wallet asks if the account paid the same member the same amount within an hour. It does not compare requests or notes, because the usual double payment is a seller who saw no receipt and made a new request.
The question is on the screen that confirms, with the first payment's receipt as the main button, so a second fare costs no extra step. It is asked when the payment is drafted, so two tabs that have both drafted it are not asked.
