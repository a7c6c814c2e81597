Status: fixed

Found by: a tester, at e5629717.

# 4352: The CSV and the OFX lacked the bill of a sale that was made good

**How it showed.** A till showed a bill with 19.00 made good and 4.00 refunded. Both lines of its export had an empty `bill`, so the books left the invoice unpaid.

**Cause.** `PurposeOf` looked for the bill of a spend alone, and for a refund's original only among confirmed spends.

**Fix.** It finds the sale as bills do, by `claimedBy` and `paid`. The line that recoups the money has the bill too, so the bill's lines still add up once the spend is confirmed.

**Test.** `TestTheBooksGiveTheBillOfASaleThatIsMadeGood`.

**Cost.** Such a line has its named bill's note in the place of the sale's number. The device must still keep the sale's receipt, which is [bug 4360](4360-made-good-only-where-its-receipt-is.md).
