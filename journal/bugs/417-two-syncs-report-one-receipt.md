Status: fixed

Found by: the review of 13a9591.

# 417: Two syncs at once both reported one receipt as paid

**Cause.** Each reported what it had read, whether or not it was the one to record it.

**Fix.** `Device.Settle` returns the receipts that it settled, under the lock, and a sync reports only those.

**Test.** `TestTwoSyncsAtOnceReportAReceiptAsPaidOnce`.

**Cost.** None.

**Second reader.** With each sync reporting all that it read, the test fails as stated. It is the review's test, unchanged.
