Status: fixed

Found by: a model that tested the clients.

# 2220: A discount opens a paid bill again

**How it showed.** A staff till's bill was paid in two parts, and the office refunded 5.00. If the till heard of all three in one sync, the bill was `partial`, and its link took 5.00 more.

**Cause.** The till judged a refund by the payments that it had heard of by then.

**Fix.** It replays other devices' refunds in the ledger's order.

**Cost.** A bill in parts looks up its refunds twice.

**Tests.** The transcripts "A discount opens no bill, though a till hears of it together with the parts" and "But a part that was paid back before the rest came must be paid again".
