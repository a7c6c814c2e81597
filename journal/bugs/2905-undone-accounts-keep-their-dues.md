Status: open

Found by: a model that tested the operator's tools.

# 2905: Accounts of a move that is undone keep the debts of their dues

**How it shows.** An import stopped after 400 of 2,000 rows, the stewards charged dues of 2.00, and they then undid the import. That left 400 closed accounts that owed 800.00, which the cooperative counted in its funds. Their members get other accounts, so nobody will pay it. `report closed` lists them, and each takes an `account write-off`.

**Cause.** Dues are collected from every open account. The undoing closes each as a leaver's, so whatever it has paid stands.

**Why it is open.** No fix was tried, for lack of time. The cooperative may have paid those dues out, so the undoing cannot always give them back. A fix would collect none until the move is all in, which changes the rules.

**Test.** `TestUndoingAMoveLeavesNoDebtsOfDues`, in `internal/ledger`, is expected to fail.
