Status: fixed

Found by: the model that fixed the undoing of moves.

# 2601: A move of version 2 with over 30,000 debts could not be undone

**How it showed.** `account undo-import` failed with `unbalanced`. If the list was lost too, the debts stayed in and the credits unpaid.

**Cause.** Version 2 kept no record of a move's debts, so the order must list them, and one order has room for 30,000.

**Fix.** Under version 3, a full order only has its debts noted. The shorter order that ends the list checks their sum, and undoes the move. Until then no money moves, a debt can be listed again, and the move can still be finished. The command and the console draft all the orders together.

**Cost.** It changes a rule of version 3, and no format.

**Test.** `TestTheDebtsOfAMoveOfVersion2CanBeListedInSeveralOrders`, in `internal/ledger`. With the ledger from before f439fde6, it fails at its first order, which gets `unbalanced`.
