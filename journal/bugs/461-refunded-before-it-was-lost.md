Status: fixed

Found by: a model, as second reader of the fix of 403.

# 461: A new phone refunded what the old one had refunded before it was lost

**How it showed.** A phone with no signal took a typed payment of 40.00 and refunded it. It was then lost, replaced, and never used again. Once the customer had synced, the new phone refunded the 40.00 too.

**Cause.** The fix of [403](403-refunded-twice.md) gave a successor the payments that were *confirmed* since it took over. A device has a payment in hand before that.

**Fix.** The payment must also be dated since then, unless the successor took its receipt itself. A payer who dates a payment ahead, on a guess that the phone will be replaced, got round this. Since [390](390-an-old-payment-under-a-later-grant.md), the time of the payment's grant counts in place of both.

**Tests.** `TestANewPhoneDoesNotRefundWhatTheOldOneRefundedBeforeItWasLost`. `TestANewPhoneRefundsWhatItTookItselfWhateverThePayersClockSays` guards the exception.

**Cost.** A typed payment that was made before the change of phones, and confirmed after it, goes back as a plain payment.

**Second reader.** Without the fix its test fails. A cheat got round the exception for a receipt that the successor took itself, with no need to date it ahead: that was [390](390-an-old-payment-under-a-later-grant.md).
