Status: fixed

Found by: a tester, at e5629717.

# 4198: A finished import cannot be run again once a member is renamed

**How it showed.** The same import again failed with `duplicates`, calling its own accounts namesakes, and wrote no `accounts.csv`.

**Cause.** The check asked the ledger whether an order was done only if all of its names still had accounts.

**Fix.** It asks whenever any has.

**Tests.** `TestAFinishedImportHasNoNamesakesOnceAMemberIsRenamed`.

**Cost.** One more question for each part that has a namesake.
