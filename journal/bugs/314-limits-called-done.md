Status: fixed

Found by: the review of 13a9591.

# 314: A list of limits is called done, though a line was not set

**How it showed.** After an old read, `account limits` left out a line that seemed to hold already, and exited 0. A list also said `done` when the ledger had passed over a closed account.

**Cause.** The order had only the lines that differed from what was read, and the ledger skipped closed accounts in silence.

**Fix.** The command line and the console send every line. The ledger refuses the whole order as `closed` if it gives a closed account a limit. A list of several orders that stops says how far it got.

**Tests.** `TestLong_AListOfLimitsIsNotSkippedOnAnOldRead`, `TestLong_AListOfLimitsIsNotCalledDoneWhenALineWasSkipped`. `TestManyLimitsAreSetWhollyOrNotAtAll` expected the skip, and now demands the refusal.

**Cost.** Orders are longer, and a later order about any of their accounts voids them. The count of limits that changed is still from the read.

**Second reader.** All three tests failed, for the stated reasons, with the fix taken out. Nothing more was found by reading.
