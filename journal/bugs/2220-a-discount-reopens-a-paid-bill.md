Status: open

Found by: a model that tested the clients.

# 2220: A discount opens a paid bill again

**How it showed.** A staff till's bill was paid in two parts, and the office refunded 5.00. If the till heard of all three in one sync, the bill was `partial`, and its link took 5.00 more.

**Cause.** The till judged a refund by the payments that it had heard of by then.

**Fix.** It replays other devices' refunds in the ledger's order, and counts as earlier only the payments that were confirmed before a refund was made. A first try went by the refund's confirmation alone, and so confirmed a bill whose main part had been paid back with no signal.

**Left.** A refund's date is in whole seconds, and may be up to 29 s early. A discount that is given so soon after the last part still leaves the bill `partial`.

**Cost.** A bill in parts looks up its refunds twice.

**Tests.** `TestADiscountJustAfterTheLastPartOpensNoBill` shows what is left. The transcripts "A discount opens no bill, though a till hears of it together with the parts" and "But a part that was paid back before the rest came must be paid again".
