Status: fixed

Found by: the model that fixed [2647](2647-a-receipt-revives-a-refunded-part.md).

# 2845: A wrong clock makes the refund of a part pass for a discount

**How it shows.** A till bills 10.00. A part of 9.00 is paid, and another of the shop's devices pays it back. Before the till hears of that, it takes a receipt for 1.00 from a payer whose clock is a minute slow. The bill ends as `confirmed`, with a `refunded` of 9.00. If the clocks err the other way, the till asks again for a discount.

**Cause.** A refund before the last part must be paid again, and one after it is a discount. Only the two devices' dates say which came first.

It needed no wrong clock: a refund in the same second as the last part, or before that part was shown, did the same.

**Fix.** [A refund says what it is](../what-a-refund-means.md), and no clock is asked.

**Cost.** A seller who gives a discount before the device knows that the bill is paid must say so.

**Tests.** The transcripts "A part that was paid back does not count, though the last payer's clock is slow" and "A refund that does not say so is no discount, though the last part was paid before it".
