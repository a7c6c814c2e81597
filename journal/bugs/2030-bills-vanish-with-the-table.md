Status: fixed

Found by: a model that reviewed the design of what a device stores.

# 2030: bills and standing orders vanished with `sales.db`

**How it showed.** With `sales.db` deleted or put back, bills and orders were gone, and `notices` had no bad news.

**Cause.** They had one copy, and issuing a bill did not raise the count by which the log notices a loss. The notice also ended at the next sync, whether or not anybody had seen it.

**Fix.** [The table is now kept twice](../two-copies-of-the-table.md), in checksummed pages, and either copy is made again from the other. Standing orders are in the log.
For a loss of both copies, every bill and request raises the count, and the notice stays until it is seen.

**Tests.** `TestLong_RandomDamageToEitherCopyOfTheTableLosesNothing` and `TestLong_RandomDamageToBothCopiesOfTheTableIsNeverSilent`, in `member`. `TestATillWhoseTableIsGoneOrOlderSaysSoAndCallsNoEarlierReceiptGood`, in `device`.

**Cost.** See the design's page.
