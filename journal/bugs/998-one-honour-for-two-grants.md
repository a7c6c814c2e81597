Status: fixed

Found by: the model that attacked the fix of 994, at a8dc90d7.

# 998: The runbook's honour was refused if the phone had synced between its sales

**How it showed.** A phone paid 40.00, synced, and paid 30.00. An accepted loss took all that, and the phone was reported lost. One order that named both sales, as the runbook said, was `not_owed` (2 of 2). Nothing was lost: one order for each grant paid both.

**Cause.** The second receipt lies behind a gap until the first is paid, so only 40.00 waits, and an honour is bounded by what waits. The runbook of the attempt at [994](994-a-thief-vetoes-an-honour.md) said to name all the sales at once.

**Fix.** That attempt is undone, with its text. The ledger needed one order for each grant before it too, and still does. The runbook now says so.

**Tests.** `TestSalesFromTwoLostGrantsAreHonouredOneGrantAtATime` in `client` follows the runbook.

**Cost.** The stewards give an order for each grant, and the payees hand in between them.

**Tester.** At 5ceb95e7 a second reader ran the runbook on seven real nodes: one order for both grants was refused, and one order for each paid 40.00 and 30.00 (3 of 3). But its new sentence, to honour what `balance` shows waiting, also paid 60.00 that a thief had signed after the last true sale, with no fork (2 of 2). The sentence before it, to honour no more than the payees' receipts show, is the safer rule.
What the tester found is [999](999-the-runbook-honoured-whatever-waited.md).
