Status: fixed

Found by: a model that worked on [the two copies of the table](../two-copies-of-the-table.md).

# 2401: both copies could be put back unnoticed, and a receipt was good twice

**How it showed.** Both copies were put back to a moment between taking a receipt and showing its verdict. There was no notice, and the receipt was good again.

**Cause.** The log noted only some kinds of change. And after a loss that it did notice, a receipt that had settled could still be given its verdict again.

**Fix.** The log notes every commit. After a loss, a settled receipt is a repeat, and a bill that a sync may have listed as paid is marked `repeated`.

**Cost.** One more record in the log for each change of the table that had none.

**Test.** `TestBothCopiesPutBackByOneCommitAreNoticed`, in `member`.
