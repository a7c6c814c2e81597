Status: fixed

Found by: a model that reviewed the design of what a device stores.

# 2031: damage lost receipts, or had sales reported twice

**How it showed.** A lowered count in one page of `sales.db` dropped rows unnoticed. After other damage, a till reported old sales again.

**Cause.** Only rows had checksums, and salvaging brought back old rows from free pages.

**Fix.** [The table is now kept twice](../two-copies-of-the-table.md), in checksummed pages, and either copy is made again from the other. Nothing is salvaged.

**Tests.** `TestLong_RandomDamageToEitherCopyOfTheTableLosesNothing`, in `member`. `TestAPowerCutAtAnyWriteLosesNoRowEvenWhileACopyIsMadeAgain`, `TestAFullDiskChangesNoRowAndKeepsNoRoom` and `TestDamageDoesNotGatherInPagesThatNobodyReads`, in `device/folder`.

**Cost.** See the design's page.
