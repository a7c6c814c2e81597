Status: fixed

Found by: a tester, at e5629717.

# 4135: A till for staff read its owner's wages through an update

**How it showed.** With only the till's key, a script named payments by their numbers in an update. The nodes said which had paid the account, and gave a hash of it. Five seconds of guessing gave the amount, and a `spends` query then gave the whole line. That reopened [bug 2203](2203-a-staff-till-reads-incoming-wages.md).

**Cause.** The nodes took anybody who named a payment, or gave its hash, for the holder of its receipt. But numbers run in sequence, and an entry is short enough to guess. A lost device could test guesses at its account's payments in the same way, 2,000 in a query.

**Fix.** A till for staff is told only of what its statement has, and a lost device only of its own payments. For anything else, either must show the payer's signature. No block changes, so this holds under every version of the rules that limits such a key. [The design](../version-5.md#limited-keys) goes through the other queries.

**Tests.** `TestAStaffTillHearsOfAPaymentThatNobodyAskedForOnlyByItsReceipt`, `TestNoQueryTellsAStaffTillOfOtherMoney` and `TestALostDeviceCannotTestGuessesAtItsAccountsPayments`. The first two had asserted the leak. `client/withheld_test.go` shows that such devices still settle their receipts.

**Cost.** One more query for each 128 typed receipts of a till for staff, and a signature for a node to check for each. A parcel settles 128 of them, or of a lost device's. A device of an earlier release hands them in first, and its parcels settle 12 at a time. Until at most f nodes run an earlier release, those still answer as they did.
