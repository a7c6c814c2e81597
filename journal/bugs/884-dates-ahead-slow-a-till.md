Status: fixed

Found by: the model that attacked the fixes of 292 and 293, at 5ceb95e7.

# 884: Payments that are dated ahead slow every sale

This came with the fixes of [292](292-a-busy-till-overlooks-an-earlier-payment.md) and [295](295-the-history-leaves-out-its-newest-sale.md). It costs time, and no wrong answer, so they stay.

**How it shows.** A shop has 20,000 lines, and one in 200 is dated a year ahead. In the wallet, a receipt's check takes 2.5 to 3.1 s, against about 1 s. The history's first rows take 0.9 to 1.5 s, against under 0.1 s.
A member can bring that about on purpose, with payments of 0.01, and it lasts until their date.

**Cause.** A page notes the later of its payers' dates and its confirmations. The search for a bill's parts goes by that, though it needs only the confirmations.

**What was tried.** A page was made to note only its confirmations. This bug's test then passed, and `TestAReceiptThatWasDatedAheadIsNotNewWhenItsDateComes` failed: the search for a repeated receipt goes by the payer's date. That was not kept.
The remedy is a second date on each page, and a second kind of search. That changes how a sale is judged, and has not been written.

**Fix.** [The table of sales](../table-of-sales.md) finds a bill's parts and a repeated receipt by indexes, and never by a payer's date.

**Test.** `TestASaleReadsNoOldPageThoughAPaymentOnItIsDatedAhead` in `web/internal/wallet`.
