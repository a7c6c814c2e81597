Status: fixed

Found by: a tester, at e5629717.

# 4196: Under version 4, undoing an import repays a write-off, and an old order reopens its account

**How it showed.** A debtor of an unfinished import was written off, and the undoing then gave the same 120.00 back again. A `reinstate` that was drafted before the undoing opened an account that it had closed.

**Cause.** The ledger's rules, which version 5 mends. A ledger on version 4 keeps them.

**Fix.** Under version 4 the programs refuse to write off or reinstate an account of an import that is not finished. The ledger's verdict says which those are.

**Tests.** `TestUnderVersion4AnUnfinishedImportsAccountIsNotWrittenOffOrReinstated`.

**Cost.** Such an account stays suspended until the import is finished. An order that is drafted and submitted with no `--key` cannot be checked, and only version 5 refuses it.
