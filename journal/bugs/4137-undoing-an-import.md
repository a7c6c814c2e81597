Status: fixed

Found by: a tester, at e5629717.

# 4137: Undoing an import gave money away, and an older order undid the undoing

**How it showed.** A debtor of an unfinished import was closed, and 120.00 was written off. Undoing the import returned that debt again, so the leaver kept 120.00. And a `reinstate` that had been drafted before the undoing reopened an account after it.

**Cause.** A write-off did not ask whether the debt might still be undone. Undoing closed accounts without marking what a closing decides.

**Fix.** From version 5, an account of an unfinished import cannot be written off, and undoing marks the same settings as `close_account`.

**Test.** `TestUndoingAMoveGivesNoMoneyAwayAndNoOlderOrderUndoesIt`.

**Cost.** Two marks for each undone account, kept for ever. The ledger does not remember a write-off, so one that it took under an earlier version is still returned twice if that import is undone. That is [bug 4366](4366-an-earlier-write-off-is-returned-again.md).
