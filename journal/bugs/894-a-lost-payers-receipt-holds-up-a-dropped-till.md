Status: fixed

Found by: the model that attacked the fixes of 855, 872 and 892, at 10c839dc.

# 894: One receipt of a lost payer kept a dropped till from settling or retiring

**How it showed.** A till that was added again under another number held a receipt from a device that was lost in the same blocks. `device retire --anyway` then failed every time, and a sound receipt could stay unpaid.

**Cause.** Before it believes that a payer is unknown, a till has a report of its own confirmed. A dropped one never can, and since the fix of [892](892-added-again-under-another-number.md) it settles.

**Fix.** At a dropped till such a receipt stays open, and the others go on.

**Tests.** `TestALostPayersReceiptHoldsUpNothingAtATillThatIsAddedAgainUnderAnotherNumber`.

**Cost.** That receipt is never called refused there, so the till must retire with `--anyway`.

**Tester.** Its finder ran the scripts again on seven real nodes at 9fb203f7. The good sale was paid and the till could be retired anyway, whether or not the lost payer's number had been given again, and the wallet offered to remove it anyway. A till that has not synced since the loss still cannot be retired until it does ([897](897-retiring-before-any-sync.md)). With the fix taken out, its test fails as stated.
A second tester ran the script at 37352486, with the lost payer's number given again and not: the good sale was paid, and the till retired anyway. With the fix taken out, its test failed for the stated reason. A renumbered till that retired first did not take its successor's payment for its own.
