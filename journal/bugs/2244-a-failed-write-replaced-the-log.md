Status: fixed

Found by: a model that tested [the two copies of the table](../two-copies-of-the-table.md) on the real programs.

# 2244: one failed write during a sync replaced the whole log

**How it showed.** With a limit on the size of files, or one `ENOSPC`, a `sync` or `serve` lost the device's key, unsynced payments and standing orders. No release had this bug.

**Cause.** After a failed write, a folder's handle forgot its marker, and `Append` took that to mean an empty folder. The fix of 2241 then saved a note of the failure in the same turn, and that note became the whole log.

**Fix.** After a failed write, a device writes nothing more in that turn, whatever its storage. A folder also refuses such an append if it has a log. This costs nothing.

**Tests.** `TestAfterAFailedWriteADeviceWritesNothingMoreInThatTurn` and `TestAnAppendAfterAFailedOneNeverReplacesTheLog`.
