Status: fixed

Found by: a model that used release 1.0.0 as a seller does.

# 1085: Two tabs each call a bill paid

**How it shows.** Two tabs scanned the two halves of a bill within 20 ms. Each showed the bill as paid.

**Cause.** Keeping a receipt and adding up its bill were two operations.

**Fix.** They are one transaction.

**Test.** `TestOfTwoTabsThatScanTheHalvesOfABillOnlyOneCallsItPaid` in `web/internal/wallet`.
