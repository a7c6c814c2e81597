Status: open

Found by: the model that fixed [2650](2650-a-payers-clock-makes-a-new-receipt-old.md).

# 2846: A payer's wrong clock makes a new payment seem old

**How it shows.** A payer's clock is over ten minutes out, and its grant is over ten minutes old. It pays a typed number, a printed code or an old request, and syncs. The till syncs, is then shown the receipt, and doubts it with `wrong_till`. The money has arrived.

**Cause.** Nothing but the payer's date says when, between its grant and its confirmation, the payment was made.

**Why no fix is possible.** A payment that is made now by a clock that is 11 minutes slow has the same bytes as one that was made 11 minutes ago, and synced only now. The till promises to doubt the second. A date in the future is no better, since a fast clock gives that to an old payment too.

**Test.** `TestAPayersClockDoesNotMakeATypedPaymentUnderAnOldGrantSeemOld`, which is expected to fail.
