Status: fixed

Found by: [the review of what businesses use](../review-of-business.md), and a model that tested the clients.

# 2015: A refunded bill stays confirmed, and a second payment is called good

**How it showed.** [1583](1583-a-bill-stays-confirmed.md) has the first half. In the second, a paid bill had 0.50 refunded, and another payment of the whole was `good`. So was one that came after the first had left the window.

**Cause.** A bill was added up twice: once for its state, and once, less all refunds, for a receipt's verdict.

**Fix.** The verdict uses the reckoning that gives the state. A receipt is a `surplus` if its bill is covered without it.

**Cost.** A receipt for an issued bill reckons that bill up to twice more.

**Tests.** The first three transcripts in `member/testdata/refunds.txt`, and "A payment during a refund does not keep a bill confirmed".
