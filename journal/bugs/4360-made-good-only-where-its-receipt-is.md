Status: open

Found by: a tester, at e5629717.

# 4360: A sale that is made good is known only where its receipt is

**How it showed.** The office's bill was paid at the stall, and the stewards made that sale good. The account had the money, but the bill stayed `open`. If a till for staff took the sale, no device could refund it.

**Cause.** `noteMadeGood`, `claimedBy` and `Refundable` tie the line to its sale only through the row of a kept receipt. From version 4 of the rules the line has the sale's reference, but only the payer's side reads that.

**What is left to try.** Treat the line as that sale's payment on every device of the payee, as `chargedFor` does for the payer, until the spend itself is confirmed. No fix has been tried yet.

**Tests.** `TestASaleThatIsMadeGoodPaysItsBillThoughAnotherDeviceHasItsReceipt` and `TestASaleThatIsMadeGoodCanBeRefundedThoughATillForStaffHasItsReceipt`, which are expected to fail.
