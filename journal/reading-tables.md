# Reading tables

Under `account,amount,ref`, a row that ends in `380,40` is either 380.00 with the reference 40, or 380.40 with none. [The manual](../docs/cli.md#files-for-and-from-spreadsheets) has the rule that decides.

| Option | Outcome |
|---|---|
| Read each row as it stands, as version 2 did | It pays `1,250.00` as 1.00. |
| Guess from the row which reading is likelier, by round digits, plurals and words for wages | Each change moved errors between wrong sums and refusals. It was deleted. |
| Refuse every such row | It refuses every list with whole limits before members' numbers. |
| Believe any heading that names numbers | It pays `410,50` as 410.00 before a column of long invoice numbers, or an empty one. |
| Refuse, unless the file shows that the column holds such numbers | This was chosen. |

A heading shows it if it is on a closed list, the number has the form that the list gives, and another row has one about as long. The numbers show it if they are all different and fill over half of their range, or if every row has one, most are unlike cents and round thousands, and the column is not for notes. A row shows it if it can be read in only one way, and has such a number there. Each further number that the comma would have moved must pass the same test.

A row's own digits now count only against it. Whatever the column holds, the reader refuses `1,250`, `12,000`, a whole amount among others like `380.00`, thousands that leave under a hundredth of the median, and `12,50` among round limits.

None of this is proof in the strict sense, since the wrong file is always a possible right one. What still passes is [2270](bugs/2270-a-cut-limit-in-a-short-row.md), and what is refused though right is [2543](bugs/2543-right-files-are-refused-as-doubtful.md).
