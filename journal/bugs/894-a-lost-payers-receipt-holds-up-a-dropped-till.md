Status: fixed

Found by: the tester who attacked the fixes of 855, 872 and 892, at 10c839dc.

# 894: One receipt of a lost payer kept a dropped till from settling or retiring

**How it showed.** A till that was added again under another number held a receipt from a device that was lost in the same blocks. `device retire --anyway` then failed every time, and a sound receipt could stay unpaid.

**Cause.** Before it believes that a payer is unknown, a till has a report of its own confirmed. A dropped one never can, and since the fix of [892](892-added-again-under-another-number.md) it settles.

**Fix.** At a dropped till such a receipt stays open, and the others go on.

**Tests.** `TestALostPayersReceiptHoldsUpNothingAtATillThatIsAddedAgainUnderAnotherNumber`.

**Cost.** That receipt is never called refused there, so the till must retire with `--anyway`.
