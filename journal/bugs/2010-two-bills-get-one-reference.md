Status: fixed

Found by: a model that tested the clients.

# 2010: Two bills get one reference

**How it showed.** In a run of some 20,000 bills, a later one replaced an earlier one. Paying the earlier link confirmed the order that nobody had paid.

**Cause.** A reference has 30 random bits, and nothing looked whether it was taken.

**Fix.** The till draws again if it has the reference ([1602](1602-two-requests-with-one-reference.md), [1682](1682-invoice-repeats-a-reference.md)). It now also looks among its bills' names, never files a bill over another, and refuses a name that is another bill's reference. References keep their form, so old links and old wallets work. [The options](../one-answer-about-a-payment.md).

**Cost.** Two more look-ups for each request.

**Tests.** `TestATillThatDrawsTheSameNumberTwiceStillMakesTwoRequests`, and the transcript "A bill cannot take another's reference for its name".
