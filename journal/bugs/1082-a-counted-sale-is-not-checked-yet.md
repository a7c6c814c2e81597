Status: fixed

Found by: a model that used release 1.0.0 as a seller does.

# 1082: The receipt of a sale that is final is “Not checked yet”

**How it shows.** A till called a sale good and final from the statement, or refunded it. It then said “Not checked yet +40.00” of its receipt.

**Cause.** The screen had one heading for every doubt, and the device had only a doubt to give for a payment that it knew to be old.

**Fix.** `member.Account` gives the outcome `not_new`, and the screen says “Not a new payment”.

**Test.** `TestTheReceiptOfASaleThatWasNoticedOrRefundedIsNoNewPayment` in `web/internal/wallet`.
