Status: fixed

Found by: a model that [reviewed the change](../review-of-the-old-ledger.md).

# 1721: An undone move hid another from the audit of a period

**How it showed.** A move was begun on one day and undone on the next, and another followed. An audit from the second day gave `opening_debts` of -97,940.00, and its text said nothing of the 60.00 that had come in.

**Cause.** It subtracted debts that it had never added, and printed the line only for debts above zero.

**Fix.** The sum stops at zero, and credits alone are printed too.

**Tests.** `TestAMoveFromBeforeAPeriodThatIsUndoneInItHidesNoOther` in `internal/store`, and `TestAnAuditTellsOfOpeningBalancesWhoseDebtsCameBeforeItsPeriod` in `cmd/tallyline-node`.
