Status: fixed

Found by: a model that tested the fixes to the reading of files.

# 2605: A comma before the amount paid its tail

**How it showed.** Under `account,year to date,amount,ref`, a row that ended in `4,800.00,400.00,` paid 800.00. `412,50` was paid as 412.00 before a column `dept`, and so was `412,50 wages` below a reference `1/2 month`.

**Cause.** The fix of [2545](2545-some-cut-amounts-are-still-paid.md) let one word of a heading, such as `year`, rule a comma out.

**Fix.** A heading excuses no row that is too wide, and no number in a column that is not full of numbers. `dept` has left the list, and a fraction vouches for nothing.

**Cost.** None is known.

**Test.** `TestNoHeadingExcusesACommaThatMovesTheAmount`, in `cmd/tallyline`. With the code from before e882d029, it fails for all five of its files.
