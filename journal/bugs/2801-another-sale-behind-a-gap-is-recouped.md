Status: fixed

Found by: the model that fixed [2666](2666-making-good-confirms-another-tills-bill.md), with a story.

# 2801: A sale that was made good behind a gap was recouped from another sale

**How it showed.** A copied phone paid 10.00 at each of two tills under one number, behind a gap, and was reported lost. The stewards made one sale good from the payer. The gap was then filled, and the other sale was confirmed.
The ledger took the first 10.00 back, so both bills were `confirmed` and the shop had the money of one.

**Cause.** The ledger compared the hashes only for a barred device, so that a false hash could not pay twice. But a till no longer hands in a receipt that its payer has made good, so this device was never barred.

**What was tried.** The ledger also compared them if the device was lost and its own account had paid. But a payee who made up a receipt number for a true sale then kept both payments, at an honest member's cost, and asking that member would not show it. That is worse, so it was taken out.

**Fix.** From version 4, the receipt number of a sale behind a gap carries the payer's signature, and so does the order. The ledger checks it, and then compares the hashes. A made-up hash has no signature, so it cannot pay twice.

**Cost.** Such a number has over 200 characters. At first an order with no signature was still taken, and was recouped as before. [3301](3301-an-unsigned-claim-is-recouped-from-another-sale.md) ended that.

**Tests.** `TestASaleThatWasMadeGoodBehindAGapIsNotRecoupedFromAnother` and `TestAFalseReceiptNumberDoesNotPayTwice`, in `member`.

**The till.** A model that tested the fix of 2666 found that the till still called such a bill paid, with no notice. It now takes a `recouped` line off what was made good, and hands the receipt in again. `TestABillIsNoLongerPaidOnceAnotherSaleHasTakenItsMoneyBack` shows that.
