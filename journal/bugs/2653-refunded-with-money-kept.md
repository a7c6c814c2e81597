Status: fixed

Found by: a model that tested the clients.

# 2653: An overpaid bill is `refunded` with money kept, and a part then confirms it

**How it showed.** A bill of 10.00 was paid as 6.00 twice. After refunds of 6.00 and 4.00 it was `refunded`, and 4.00 more made it `confirmed`.

**Cause.** The refund of some of a payment counted towards paying the bill back, while that payment still counted whole.

**Fix.** Only payments that are wholly refunded pay a bill back. This bill now stays `confirmed`, as after any discount, until its last 2.00 is refunded.

**Cost.** None.

**Tests.** The transcript "An overpaid bill is not called refunded while some of a payment that it needed is kept".
