Status: fixed

Found by: the model that tested the clients, at 820dc5dc.

# 293: A till that heard of a double payment by syncing showed no excess

**How it showed.** Two devices each paid one request for 50.00, and synced. The wallet said "This payment is good, +100.00", its history had two plain sales, and `payments` said nothing. The README said that the till shows the excess ([419](419-two-devices-pay-one-bill.md)).

**Cause.** The excess was worked out only in the answer to a receipt.

**Fix.** The list of open bills also has each that was paid more than once and too much, less its refunds. `payments` prints those of the whole history. The wallet says it on each payment's page, and marks the rows of any list for which it has read both payments.
A sale that is noticed says how much more it brought than the request on the screen. Elsewhere the amount that was asked may be only the payers' word, so the text says to check it.

**Tests.** `TestATillThatHearsOfADoublePaymentBySyncingShowsTheExcess`, `TestLong_ATillThatNoticesADoublePaymentSaysHowMuchTooMuch`.

**Cost.** `payments` reads the history once more, and holds four bytes for each sale. A payment's page searches back to its bill's date once more. While an overpaid bill is among the newest lines, the first screen does too.

**Tester.** At 5ceb95e7, on seven real nodes, a bill that was paid twice and heard of by syncing showed its excess on both payments' pages, in *Today* and in `payments`, even with 220 sales between. A refund cleared the pages with no signal, and `payments` after a sync; a bill that was paid exactly in three parts got no mark, and the wallet's Go test fails with the fix taken out. With 220 sales between, the first screen and the history had no mark, and the sale's screen warned only if both payments came in one sync. The wallet's guide promised both with no condition.
