Status: fixed

Found by: a model that tested [the two copies of the table](../two-copies-of-the-table.md) on the real programs.

# 2247: a move succeeded without its stamp, and stopped the device

**How it showed.** After one failed fsync of the new folder's `stamp`, `device move` reported success, and the device then stopped with `restored_copy`. Release 2.0.0 does the same.

**Cause.** `Stamp` gives 0 for any failure, and the move recorded that.

**Fix.** The move writes the stamp first, and moves nothing if that fails.

**Test.** `TestAMoveThatCannotStampItsNewFolderMovesNothing`.
