Status: open

Found by: a tester, at e5629717.

# 4361: After an accepted loss, a paid bill is asked for again

**How it showed.** A bill was paid by its link, and the committee then lost that block. Until the payer's phone synced, the bill was `refused`, with all of it due. The customer paid from another device, and had paid twice once the phone synced.

**Cause.** The till has no receipt to hand in, so it takes a payment that the statement no longer has for one that will never come. The payer's device still has it, and the loss took its pledge too.

**What is left to try.** Keep such a payment `pending`, with nothing due, until its device has synced, been reported lost or let its grant expire. No fix has been tried yet.

**Test.** `TestAPaidBillIsNotAskedForAgainBeforeItsPayerHasSyncedAfterALoss`, which is expected to fail.
