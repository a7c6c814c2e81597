Status: open

Found by: reading, during the fix for [4137](4137-undoing-an-import.md).

# 4366: Undoing an import repays a write-off from before version 5

**How it showed.** Under version 4, a debtor of an unfinished import was closed and written off. The ledger moved to version 5, and the import was undone. That returned the debt again, so the leaver kept the amount, at the cooperative's cost.

**Cause.** The ledger does not remember a write-off, so the undoing reverses the whole opening balance. Version 5 refuses such a write-off, and so do the stewards' programs under version 4, but neither can take back one that was made.

**What is left to try.** Have `undo-import` read the statements of the import's closed accounts, and refuse while one has a write-off. Or have a later version of the rules return no more of a closed account's debt than it still has. No fix has been tried yet.

**Test.** `TestUndoingAMoveDoesNotRepayAWriteOffFromBeforeVersionFive`, which is expected to fail.
