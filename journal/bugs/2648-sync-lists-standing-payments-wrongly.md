Status: fixed

Found by: a model that tested the clients.

# 2648: `sync` lists a standing payment that it did not make

**How it showed.** On a full disk, `sync` listed a payment that had not been saved. And an unpaid order that was added again in other capitals had its one payment listed twice.

**Cause.** The payment's number was kept from a turn at the storage that then failed. The list of what was due told names apart by case, and the payments did not.

**Fix.** A payment is reported only if the device has it under its name after the turn. The list ignores case.

**Cost.** None.

**Tests.** `TestAStandingPaymentThatCouldNotBeSavedIsNotCalledPaid` and `TestAnOrderThatIsAddedAgainInOtherCapitalsHasItsPaymentListedOnce`.
