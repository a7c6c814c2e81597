Status: fixed

Found by: a tester, at e5629717.

# 4138: The ledger took `No. 71` beside `71`

**How it showed.** The clerk imported a member a second time, with a label in front of the old number.

**Cause.** Only the stewards' program saw through labels, and it could not read the accounts with the clerk's key.

**Fix.** From version 5 the ledger also compares numbers without their labels, signs and marks between thousands. It keeps the earlier comparison too, and counts each spelling, since accounts from before may share one.

**Tests.** `TestAnOldNumberIsOneNumberWhateverItsLabel` and `TestAnOldNumberThatCameTwiceUnderVersion4StaysTakenIfOneIsUndone`.

**Cost.** The block that moves a ledger to version 5 builds the index of old numbers again.
