Status: fixed

Found by: the model that attacked the fixes of 292 and 293, at 5ceb95e7.

# 299: A bill that was paid twice has no mark at a busy till

This is what is left of [293](293-a-synced-double-payment-shows-no-excess.md). No money is lost, and each payment's page and `payments` say how much too much.

**How it shows.** Two devices pay one request for 50.00, with 220 other sales between. The first screen and the history list the second as a plain sale.
The sale's screen also said nothing if the second payment came one sync after the first, however quiet the till.

**Cause.** `OpenBills` goes to older pages only for bills that seem open, and one exact payment does not. The sale's screen was drawn once.

**A first, partial fix.** The screen of a noticed sale now adds each further payment to its warning, with no second tone.
It does not after a scanned receipt, nor for the rest of a bill. There an old part could pass for a further payment, and the seller be told to refund what is owed.

**What was tried.** `OpenBills` was made to search back to the date of every bill in the list. This bug's test then passed. But the first screen, which is worked out after every change, then reads all since its oldest bill, and a payer can name a bill of any age.
With one old bill and 2,000 lines, it took 121 ms against 34 ms, natively on a busy server. That was not kept. An index of the bills on each page would be a new format, and was not tried.

**Fix.** [The table of sales](../table-of-sales.md) has an index by bill, so each row of a list knows its bill's other payments. A sale's screen asks for the bill again after every change in any tab, whether the sale was scanned or noticed. So its warning also goes after a refund: `TestLong_AWarningOfTooMuchFollowsTheBillInEveryTab`.

**Tests.** `TestABillPaidTwiceIsMarkedThoughManySalesCameBetween` in `web/internal/wallet`. For the first fix, `TestLong_ASalesScreenSaysHowMuchTooMuchThoughTheSecondPaymentComesLater`.

**Tester.** A tester attacked the part that is fixed at e4696499, on seven real nodes with the wallet in Chromium. A noticed sale said 50.00 and then 55.00 too much as further payments came, also saw one after 220 other sales, and said nothing of an unrelated payment or of a bill paid in two exact parts. The warning stays on an open sale's screen after a refund made in another tab, and the lists still lack their mark at a busy till, as this page says. The browser test fails with the fix taken out.
