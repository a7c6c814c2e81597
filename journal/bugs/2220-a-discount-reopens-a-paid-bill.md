Status: fixed

Found by: a model that tested the clients.

# 2220: A discount opens a paid bill again

**How it showed.** A staff till's bill was paid in two parts, and the office refunded 5.00. If the till heard of all three in one sync, the bill was `partial`, and its link took 5.00 more.

**Cause.** The till judged a refund by the payments that it had heard of by then.

**Fix.** It replays other devices' refunds in the ledger's order. A device that refunds a part of another till's bill, and knows that bill to be paid, says so in the refund's reference. Any other refund is of a bill that its maker took to be unpaid, and must be paid again, unless it is dated over ten minutes after the last part.

| Earlier try | What was wrong |
|---|---|
| Go by when the refund was confirmed | It confirmed a bill whose main part had been paid back with no signal. |
| Compare the refund's date with the last part's | A date is in whole seconds, so a quick discount left the bill `partial`. And an idle committee dates a block up to 29 s early, so a part that was paid back just before the last one confirmed the bill. |

**Cost.** Such a refund has the reference "of a paid bill" in both statements. A bill in parts looks up its refunds twice.

**Tests.** The five transcripts from "A discount opens no bill, though a till hears of it together with the parts" on, in `member/testdata/refunds.txt`.
