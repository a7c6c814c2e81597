Status: fixed

Found by: a model that tested the operator's tools.

# 2905: Accounts of a move that is undone keep the debts of their dues

**How it shows.** An import stopped after 400 of 2,000 rows, the stewards charged dues of 2.00, and they then undid the import. That left 400 closed accounts that owed 800.00, which the cooperative counted in its funds. Their members get other accounts, so nobody will pay it. `report closed` lists them, and each takes an `account write-off`.

**Cause.** Dues are collected from every open account. The undoing closes each as a leaver's, so whatever it has paid stands.

**Fix.** From version 4, no dues are collected from an account until its opening balance is settled, and the undoing cancels what it owes. If the move is finished, a new round collects them. Giving dues back was no option, since the cooperative may have paid them out.

**What stays.** Dues that were collected under an earlier version stand. Of a move that began under version 2, the ledger knows only the accounts above zero until it is undone.

**Tests.** `TestUndoingAMoveLeavesNoDebtsOfDues` and `TestTheDuesOfAMoveWaitUntilItIsSettled`, in `internal/ledger`.
