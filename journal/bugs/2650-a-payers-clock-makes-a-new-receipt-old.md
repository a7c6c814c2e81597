Status: fixed

Found by: a model that tested the core.

# 2650: A payer's wrong clock makes the payment of a new request seem old

**How it showed.** A payer whose clock was 11 minutes out paid a request with signal. The till synced, was shown the receipt, and doubted it with `wrong_till`.

**Cause.** The till took a confirmed payment's age from the payer's date. Since [2420](2420-a-request-is-paid-twice-with-signal.md), such a payment is often confirmed before it is shown.

**Fix.** The till passes over that date if it made the request itself within the last ten minutes. It does so too for a typed payment whose grant was certified within them. Any other payment has no such witness, which is open as [2846](2846-a-payers-clock-makes-a-typed-payment-old.md).

**Cost.** None.

**Tests.** The transcripts "A payer's clock does not make the payment of a new request seem old" and "Nor does a payer's clock make a typed payment under a new grant seem old".
