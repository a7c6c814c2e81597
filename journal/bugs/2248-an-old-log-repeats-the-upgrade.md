Status: fixed

Found by: a model that tested [the two copies of the table](../two-copies-of-the-table.md) on the real programs.

# 2248: a log from before the upgrade erases the table

**How it showed.** The `log` of release 1.0.0 is put back into a folder that has been upgraded. Both copies of the table were deleted with no notice, and a receipt could be accepted a second time.

**Cause.** The device took the table for what an interrupted upgrade had left, and began the upgrade again. A log of 2.0.0 did the same.

**Fix.** A table has a certain row only while an upgrade fills it, and no table without that row is ever erased. An old log beside such a table must have been put back, so the device stops with `restored_copy`.
The earlier release may have traded with the restored files, so their receipts and bills are added to the table.

**Cost.** Each transaction looks for that row. Release 1.0.0 refuses a folder as soon as its upgrade has begun.

**Tests.** `TestALogFromBeforeTheUpgradeErasesNoTable`, `TestALogFromAnUpgradeThatWasPutOffStopsTheDeviceOnceThatHasFinished`, `TestWhateverIsPutBackFromBeforeTheUpgradeNoBillIsLost` and `TestAnOldFolderThatIsPutBackAddsWhatTheTableHasLost`, in `member`.
