Status: open

Found by: a review, with a transcript and then the real programs, under versions 3 and 4 of the rules.

# 3300: A bill that was made good from its payer can be paid again

**How it shows.** A phone pays a bill of 17.00 behind a gap, and is lost. The stewards make the sale good from the payer's account, and the bill is `confirmed`. The member then opens the bill's link on a new device, with signal, and it pays 17.00 again.
The till shows an excess of 17.00, and can refund it. The payer gets no notice `overpaid`.

**Cause.** A device finds a bill's payments by their reference. The line that makes a sale good has only the spend's number and a short hash, and the ledger has never seen the entry.

**Why it is open.** The receipt number, the order and the line would all have to carry the reference, which takes a new rule. Until the sale is made good, the same second payment is part of [419](419-two-devices-pay-one-bill.md).

**Test.** `TestABillThatWasMadeGoodFromItsPayerIsNotPaidAgain`, in `member`, which is expected to fail.
