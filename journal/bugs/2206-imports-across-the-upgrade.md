Status: fixed

Found by: a model that tested version 3 of the rules with the programs of release 2.0.0.

# 2206: Two imports go wrong across the upgrade

Under version 2, two stewards each proposed the same books, with the names spelt differently. Both were approved, and the balances came twice.

An import that release 2.0.0 had begun could not be finished in its folder, because this release refuses one of its headings. The mended file counted as another import, so the first accounts' keys were never written.

**Cause.** The check for second books ran only when they were drafted. An import's plan was tied to the bytes of its file.

**Fix.** The command line and the console check again when a steward sends the orders. A plan takes a changed file if the ledger has the very first part that the two would make, whose books stand for every row.

**Left.** Version 2 itself still takes second books that an older program sends, or that come while the first have entered no debt. A list with no balances has nothing on the ledger that stands for all its rows, so one whose file is now refused must be finished with release 2.0.0.

**Test.** `TestLong_UnderVersion2OnlyTheFirstBooksAreImported`.
