Status: fixed

Found by: a model that used the real programs as a member or a steward would.

# 1141: A pay-out that paid nothing is listed as carried out

**How it shows.** A second pay-out of the same amount to the same payee, under the same reference, paid nothing. Nothing warned of that, and the list of orders said "Carried out".

**Cause.** The ledger answers a repeat with success, so that a retry is safe. No query told whether a reference had been used.

**Fix.** The query `reference` tells that, so the order warns before it is signed. Afterwards it is listed as not paid. [The design](../truthful-screens.md) has the options.

**Test.** `TestAPayOutUnderAUsedReferenceIsWarnedOfAndShownAsNotPaid` and `TestLong_AnOrderThatIsLeftOnTheScreenDoesNotPayWhatWasPaidMeanwhile`.
