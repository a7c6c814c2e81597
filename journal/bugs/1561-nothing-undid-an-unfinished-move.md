Status: fixed

Found by: [the review of what businesses use](../review-of-business.md).

# 1561: nothing undid an unfinished move

**How it showed.** Kill an import of balances, and lose or mend its file. Its debts stayed in and its credits unpaid for good, and no other import could bring old numbers.

**Fix.** The stewards can order `undo_move`, with `account undo-import` or in the console. The overview also counts the rows that are awaited, since a move that had brought only credits did not show at all.

**Test.** `TestAnUnfinishedMoveCanBeUndoneAndBegunAgain` in `internal/ledger`, `TestLong_AMoveThatCannotBeFinishedIsUndone` in `e2e`, and `TestLong_AStewardUndoesAnUnfinishedMoveAndBeginsAgain` in `web`.
