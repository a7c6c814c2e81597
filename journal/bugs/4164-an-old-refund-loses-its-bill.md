Status: fixed

Found by: a tester, at e5629717.

# 4164: A busy till's export lost the bill of each older refund

**How it showed.** After 50,000 more payments, a refund's line had no bill and no note, so a year's books showed refunded invoices as paid.

**Cause.** A refund found its bill only through the row of the payment that it paid back.

**Fix.** A named bill is indexed by each of its payments that has a refund. A table of an earlier release gets that index from its bills, at its first sync with a full window.

**Cost.** About 40 bytes for each refunded payment, and one reading of an old table's bills.

**Test.** `TestARefundKeepsItsBillAfterBothPaymentsHaveLeftTheWindow`, in `member`.
