Status: fixed under version 4

Found by: a review of the fix of [2801](2801-another-sale-behind-a-gap-is-recouped.md), with a transcript.

# 3301: A sale that was made good with no signature was recouped from another sale

**How it showed.** A copied phone paid 10.00 at each of two tills under one number, behind a gap, and was reported lost. The stewards made one sale good from the payer, by a receipt number with no signature. The gap was then filled, and the other sale was confirmed.
The ledger took the first 10.00 back, so the shop had the money of one sale.

**Cause.** With no signature, the ledger cannot tell a true hash from one that the payee has made up to be paid twice.

**Fix.** Version 4 refuses an order that it could later recoup from another sale. So an order needs the signature, unless the cooperative pays, the device is barred, and the order names the sale or its number has been passed.
A till now puts the signature in the number of every unpaid receipt, from the hand-in that it has always kept, so a receipt from an earlier release has it too. The refusal says so, and names `cooperative pay` for a receipt that no device has any more.

**Options that were weighed, and not built.**

| Option | Why not |
|---|---|
| Take the order, and recoup only from a spend with its hash. | A made-up hash then pays twice, at an honest member's cost. This was tried for 2801. |
| Ask for the signature only behind a gap. | The ledger has only the heads of waiting spends, so it cannot tell whether the one that waits is the sale in the order. |
| Ask for it when the cooperative pays for a barred device too. | The hashes are compared there already, and a short number can be read out. |
| Under version 3, have the tools refuse the order. | Every honest payee whose receipt waits would go unpaid until version 4, to prevent a loss that needs a copied device, is told to the seller and can be mended. They warn instead. |

**Cost.** Every unpaid receipt's number has over 200 characters. A script that gives `DEVICE:SEQ` for a spend that waits must give the whole number.

**What remains.** An order that was carried out under version 3 or earlier is recouped as before, even after the move to version 4, since it had no signature. The till then says `forked`, and the stewards can pay with `cooperative pay`.

**Tests.** `TestASaleThatAnotherCouldRecoupIsMadeGoodOnlyWithItsSignature` and `TestAReceiptFromVersionThreeIsMadeGoodWithItsSignatureUnderFour`, in `member`, and the ledger's transcript `leavers.txt`.
