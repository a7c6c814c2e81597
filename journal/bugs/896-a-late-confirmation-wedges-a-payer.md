Status: fixed

Found by: the tester who attacked the fixes of 855, 872 and 892, at 10c839dc.

# 896: A confirmation that a loss had overtaken kept a payment from being handed over again

**How it showed.** A payer's sync was paused with its confirmation on the way. A loss was accepted, and a second sync rightly said `ahead`. The first went on. Every later sync then said that the 40.00 was confirmed, and the payee never had it.

**Cause.** The device took in the old answer after it had gone back, and then took each true one for late.

**Fix.** It keeps nothing of an answer from before a loss that it knows of, as in [893](893-a-paused-sync-confirms-a-lost-sale.md).

**Tests.** `TestAConfirmationThatALossOvertakesLeavesThePaymentToBeHandedOverAgain`.

**Cost.** That sync ends with `unavailable`.
