Status: fixed

Found by: a model, as second reader of the fix of 478.

# 481: A shelf that was put back from a backup hid what was owed

**How it showed.** In a test, a till's shelf was put back from a copy that lacked its last old bill. The till showed nothing as owed on that bill, not 8.00, and gave no warning.

**Cause.** The record knew only that the shelf had some parts.

**Fix.** Each edit of the shelf's bills is dated. The record keeps the first list's date, and a list that has split keeps those of the lists below it. One that is older than that counts as damaged, as in [478](478-a-shelf-that-cannot-be-read.md).

**Tests.** `TestATillWhoseShelfIsOlderThanItsRecordSaysSo`, which fails if the dates are not compared, and `TestATillThatDiesWhileItDatesItsShelfDoesNotTakeItForOld`.
`table_test.go` uses the next free kind of record as its unknown one.

**Cost.** A new kind of record in those lists. Moving a part to a shelf that has split takes one more write for each level. An old list is not read at all, and the warning lasts until the true one is back.

**Second reader.** Without the comparison its test failed. Deaths at random writes, with splits at two levels and dates that went back, gave no false alarm and lost no text (`TestADatedTableNeverTakesItsOwnListsForOld`). Two processes at once were not run; by reading, the locks keep them apart.
