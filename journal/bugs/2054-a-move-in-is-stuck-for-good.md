Status: fixed

Found by: a model that reviewed moving in.

# 2054: A move-in is stuck for good

A move whose file was lost, or one of whose old numbers another import had taken, kept its debts in and its credits unpaid.

**Cause.** Nothing but the last part could end a move.

**Fix.** Version 3 has `undo_move` ([1561](1561-nothing-undid-an-unfinished-move.md)). It also undoes a move that began under version 2, whose state lists only the credits. The ledger finds that move's accounts from the marks of its parts. The order lists the debts, which the steward's program reads in the cooperative's statement, and they must add up to what the move holds.

[2601](2601-a-large-move-could-not-be-undone.md) lets the list take several orders.

**Test.** `TestAnUnfinishedMoveCanBeUndoneAndBegunAgain`, `TestAMoveThatWasStuckUnderVersion2IsUndone`, `TestLong_AMoveThatCannotBeFinishedIsUndone` and `TestLong_AMoveThatVersion2LeftUnfinishedIsUndoneUnderVersion3`.
