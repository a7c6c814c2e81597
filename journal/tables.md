# One reader of tables and amounts, and one writer of CSV

**The problem.** Files as spreadsheets save them were refused or, worse, misread: [1200](bugs/1200-an-import-dropped-balances.md), [1201](bugs/1201-real-files-and-amounts-were-refused.md) and [1202](bugs/1202-spreadsheets-misread-exports.md).

| Question | Chosen | Weighed, and why not |
|---|---|---|
| The separator | The one under which a line names the needed columns. That also finds the headings below a title, and makes `sep=;` just a title. | Counting commas and semicolons in the first line, as before: a title decides it wrongly. |
| Lines above the headings | Passed over, unless one would be a valid row. | Passing over all: a sheet that was sorted with its headings would lose the members from A to M. |
| Short rows | Refused. | Padding them: a row that lacks a middle cell would put another number in `limit`. |
| Long rows | Taken if the extra cells are empty, unless joining the amount to the next cell gives an amount. | Always: `Mill,1,250.00,` under `name,limit,village` would give a limit of 1.00. |
| Stray quotation marks | Refused, with the line, also when two of them [join rows](bugs/2050-ditto-marks-joined-rows.md). | Go's `LazyQuotes`: an open one in a last column swallows the rows below. |
| Encodings | One call, which honours a byte-order mark. A name in Windows-1252 is refused, with the cure. | Guessing the code page, which misspells names for good. |
| `1,500` and `1.500` | Refused, with both readings. | Deciding by the file's separator: people save either with either. |
| A total | By its plain name, or by its sum and [a second sign](bugs/2055-subtotals-and-balances-under-other-headings.md). | The sum alone: 500, 500 and 1,000 are likely limits. The word alone: Suma is a name. |
| The byte-order mark | Always written. | Only if the text is not ASCII: a script would work until the first José. |
| Times | RFC 3339 in the local zone, which scripts parse as before. | `2027-01-08 19:30`, which spreadsheets take as a date, but which is ambiguous when clocks go back. |
| A payment's name | `#4:1`, which the commands also read. | `="4:1"`, a formula, which we otherwise never write. |
