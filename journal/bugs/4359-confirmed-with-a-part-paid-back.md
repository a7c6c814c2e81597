Status: open

Found by: a review, and then by a tester, at e5629717.

# 4359: A bill is confirmed although a part of it was paid back

**How it showed.** The stewards made good 4.00 of a sale of 10.00, and the shop refunded that. The receipt was then confirmed, and so was the bill, though the shop held only 6.00.

**Cause.** A payment of the whole bill pays it until all of that payment is refunded. The rule does not ask whether the refund came before the bill was paid.

**What is left to try.** Count a refund that was made while the bill was unpaid against the bill, whatever the size of the payment that it refunds. No fix has been tried yet.

**Test.** `TestABillIsNotConfirmedWithAPartThatWasMadeGoodAndPaidBack`, which is expected to fail.
