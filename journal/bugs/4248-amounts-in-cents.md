Status: fixed

Found by: a tester, at e5629717.

# 4248: Amounts in cents came in a hundredfold

**How it showed.** A list with the title "Balances in cents" asked for the total of its limits, and then brought 450.00 where 4.50 was meant. A batch with the title "Amounts in cents" paid a hundred times too much, if its total was copied from its own column.

**Cause.** A title that named a unit was a doubt, and any stated total settled every doubt. But a total cannot vouch for a unit, since it may be in that unit too.

**Fix.** A file that names another unit, in a title or beside an amount, is refused whatever total is stated. A word of scale within a name or a saying, as in "Ten Cent Store", still needs the total, and in a list with balances it needs `--credit` too.

**What we tried first.** Refusing every unit that is not on the list refused "All amounts in Kenya Shillings", so a unit with a known currency in it needs only the total. All 3,000 right files of `sheets_test.go` are still read.

**Test.** `TestNoTotalVouchesForAnotherUnit`, in `app/table`.
