Status: fixed

Found by: a model that worked on [the two copies of the table](../two-copies-of-the-table.md).

# 2400: one page that neither copy had emptied the table

**How it showed.** With the same page bad in both copies, or one copy gone and one page bad in the other, the device lost every receipt and bill. Release 2.0.0 had kept the rows that it could read.
If one copy was put back and the other's first block was bad, the newer file was deleted. And `notices` had no bad news until something read the page.

**Cause.** The only answer to damage was an empty table, and a page could be found only through its file's directory and its index.

**Fix.** Each page has its own label and checksum. The device builds its next table from all the leaves that it can find, and `notices` checks every page.

**Cost.** The rebuilding holds the table in memory, and needs room for two more copies in a folder. `notices` reads both files.

**Tests.** `TestAPageThatNeitherCopyHasCostsOnlyItsOwnRows`, `TestABillStaysRefundedThoughTheRowOfItsRefundIsLost` and `TestLong_RandomPairsOfFaultsAreNoticedAndRepeatNothing`, in `member`. `TestAnOldCopyDoesNotReplaceADamagedOne` and `TestAPowerCutAtAnyWriteOfARestartLosesNoneOfTheRemains`, in `device/folder`. `TestLong_AWalletThatLosesItsIndexOrItsRootFromBothCopiesKeepsItsBillsAndReceipts`, in `web`.
