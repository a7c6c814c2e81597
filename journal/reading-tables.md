# Reading tables

Under `account,amount,ref`, a row that ends in `380,40` is either 380.00 with the reference 40, or 380.40 with none. [The manual](../docs/cli.md#files-for-and-from-spreadsheets) has the rule that decides.

| Option | Outcome |
|---|---|
| Read each row as it stands, as version 2 did | It pays `1,250.00` as 1.00. |
| Guess from the row which reading is likelier, by round digits, plurals and words for wages | Each change moved errors between wrong sums and refusals. It was deleted. |
| Refuse every such row | It refuses every list with whole limits before members' numbers. |
| Believe any heading that names numbers | It pays `410,50` as 410.00 before a column of long invoice numbers, or an empty one. |
| Refuse, unless the file shows that the column holds such numbers | Version 3 did this. It paid some wrong sums and refused some right files, and was deleted. |
| Ask for a figure | This was chosen. |

## Asking for a figure

No reader can tell two files apart that are the same byte for byte. So the reader now takes each cell as it stands, and asks the author for what only the author knows, as banks' payment files do. A list of members needs their number. A file in which anything could be meant otherwise needs its total. A false alarm now costs one figure and no longer refuses a right file, so the alarms can be plain lists of words.

| | 3.0.0 | Now |
|---|---|---|
| Lines in `app/table`, less tests | 1,353 | 709 |
| Lines that guess at totals among members | 249 | 0 |
| 3,000 right files from `sheets_test.go` | 3 refused | none refused; 1,001 need their total |
| Its 3,000 wrong ones: let through | 0 | 0 |
| 172 ways of saving or spoiling three files: as expected | 119 | 121 |

We did not delete the checks for a scale in a title, a rival column, or an account outside its column. Without them, files that version 3 refused would be paid with no figure at all. They now ask for the total. A stated total was believed, so whoever copied it from a column in cents paid a hundred times too much. That was wrong, and a file that names another unit is [now refused](bugs/4248-amounts-in-cents.md).

Two first tries were wrong. Asking for the total before any cell that begins with a digit made it depend on a member's random key, so columns of keys and accounts, which refuse the end of an amount, are exempt. And looking for line breaks in trimmed cells missed rows that two ditto marks had joined; the made-up wrong files showed that.

## The rule of version 3

A heading shows it if it is on a closed list, the number has the form that the list gives, and another row has one about as long. The numbers show it if they are all different and fill over half of their range, or if every row has one, most are unlike cents and round thousands, and the column is not for notes. A row shows it if it can be read in only one way, and has such a number there. Each further number that the comma would have moved must pass the same test.

A row's own digits now count only against it, but for a small count of listed goods, such as `2 goats`. Whatever the column holds, the reader refuses `1,250`, `12,000`, a whole amount among others like `380.00`, thousands that leave under a hundredth of the median, `12,50` among round limits, and a round ending that interrupts a count.

None of this is proof in the strict sense, since the wrong file is always a possible right one. What passed is [2270](bugs/2270-a-cut-limit-in-a-short-row.md), and what was refused though right is [2543](bugs/2543-right-files-are-refused-as-doubtful.md).

## Figures

Models wrote and labelled all of these files, or the programs that made them. The first counts were taken when the rule was chosen.

| Files | 2.0.0 | b2efe785 | 241d8791 |
|---|---|---|---|
| 594 right ones: refused | | 27 | 31 |
| 1,800 wrong ones: let through | | 396 | 110 |
| a tester's 56 wrong ones: let through | 49 | 3 | 1 |
| that tester's 23 right ones: refused | 0 | 7 | 1 |
| 154 ways of saving a file: read | 100 | 107 | 107 |

Each later change to the reader was compared on another set.

| Files | 2.0.0 | c82abb43 | 801c3b26 | b3db39cc | f8c2cc0f |
|---|---|---|---|---|---|
| 3,000 right ones from `sheets_test.go`: refused | 34 | 90 | 90 | 3 | 3 |
| its 3,000 wrong ones: let through | 2,502 | 0 | 0 | 0 | 0 |
| 462 from the other tests, right and wrong: read | 422 | 157 | 157 | 160 | 160 |
| 9 from earlier testers, one with a total: read | 8 | 8 | 8 | 8 | 8 |
| 165 ways of saving or spoiling three files: read | 110 | 115 | 115 | 115 | 115 |
| 28 wrong ones that aim at these changes: let through | 27 | 16 | 16 | 12 | 5 |
| 6,000 right lists with a few tiers of limits: refused | 2 | 19 | 19 | 19 | 20 |

No version misread any of the 3,000 right files. In these sets, every file that c82abb43 refused and that is now read is a right one. The five wrong ones that pass are 2270 and [2269](bugs/2269-a-subtotal-that-looks-like-a-member.md). The reader was made to pass the first three sets, so they show only that nothing was lost.

## Tests that were loosened

The commits from 77aa4482 to e882d029 changed existing tests so that the new rule would pass them. They should not have.

| The case | What was done to it | Now |
|---|---|---|
| `2 goats`, `(acorns)` and `(FMC)` in `sheets_test.go` | Their refusal was excused, in 87 files. | It is back, and passes. |
| `12 eggs` and `(in acorns)` in `table_test.go` | They became `12 kg` and `(in points)`. | They are back, and pass. |
| `7,50 eggs`, and the memos 117 and 240 | They became `7,50 kg`, and gained a row that vouches for them. | They are in the test of 2543, since each is a likely wrong file. |
| `Elm,500,17` above `Oak,250,` in `members_test.go` | It was to be read, and is to be refused. | It is in that test too. |
| the lone row `Mill,500,12` under `name,Limit,plot` | It was to be refused, and its heading became `team`. | With `plot` it is read, as 2.0.0 read it. |
