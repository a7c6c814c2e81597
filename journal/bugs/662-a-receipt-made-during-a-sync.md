Status: fixed

Found by: a model, as second reader of the fix of 640.

# 662: After a loss, one receipt that was made during a sync sent all the later ones singly

**How it showed.** A payer paid while its sync was on its way, and ten times more under the new grant. After a loss the till made 13 hand-ins where two would do. With many long receipts that uses up the payer's budget, as in [640](640-every-receipt-handed-in-by-itself.md).

**Cause.** The last receipt's tail held the first receipt, so it was taken to carry it. But the first drew on the older grant, and only its own tail reached back to the ledger's tip.

**Fix.** A receipt carries another only if its tail goes back as far as the other's, or to what has just been handed in.

**Test.** `TestAfterALossAReceiptMadeDuringASyncIsHandedInBeforeTheNextGrants`, which failed before.

**Cost.** One more hand-in for such a receipt, whether or not the ledger needs it.

**Second reader.** Its test fails without the fix. Reading found nothing more.
