Status: fixed

Found by: a model that tested the operator's tools.

# 2604: An approved undo was done too early

**How it showed.** `account undo-import --propose` said `done` while 16,304 of the import's accounts were open, and one then won a grant. An approved import likewise returned before its credits were paid.

**Cause.** The ledger settles 4,096 accounts in a block, and an idle committee makes few blocks. Only the direct commands caused more, and waited.

**Fix.** Every approval waits in the same way, on the command line and in the console. So does `order submit`.

**Cost.** Such an approval takes a block for each 4,096 accounts. Submitting an undo from a file needs a steward's `--key`.

**Test.** `TestLong_AProposalToMoveOrUndoIsDoneOnlyOnceEveryAccountIsSettled`, in `app/steward`.
