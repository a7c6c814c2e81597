Status: fixed

Found by: the model that attacked the fixes of 855, 872 and 892, at 10c839dc.

# 896: A confirmation that a loss had overtaken kept a payment from being handed over again

**How it showed.** A payer's sync was paused with its confirmation on the way. A loss was accepted, and a second sync rightly said `ahead`. The first went on. Every later sync then said that the 40.00 was confirmed, and the payee never had it.

**Cause.** The device took in the old answer after it had gone back, and then took each true one for late.

**Fix.** It keeps nothing of an answer from before a loss that it knows of, as in [893](893-a-paused-sync-confirms-a-lost-sale.md).

**Tests.** `TestAConfirmationThatALossOvertakesLeavesThePaymentToBeHandedOverAgain`.

**Cost.** That sync ends with `unavailable`.

**Tester.** Its finder ran the script again on seven real nodes at 9fb203f7, seed 8960001. The lost payment was handed over again and paid in all six trials, among them the two that had failed. With the fix taken out, its test fails as stated.
A second tester ran the script at 37352486, seed 8960001, and all six trials paid; with the fix taken out, its test failed for the stated reason. In the 84 random trials of 893, one payment stayed unpaid, after a retirement that the loss overtook ([905](905-retiring-again-strands-a-payment.md)).
