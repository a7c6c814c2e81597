Status: fixed

Found by: a model, as second reader of the fix of 390.

# 393: A new phone reported an old payment as new, if it was shown under a forged grant

**How it showed.** A second reader had a cheat write a `granted_at` in the future, and have the payment confirmed. The old phone saw it in its balance. Its successor had read the account, but not yet the statement.
She showed it the payment with a made-up grant of that date, from an unknown committee. It kept the receipt as pending, and at its next sync listed it as paid, with no warning that it might be no new payment.

**Cause.** The fix of [390](390-an-old-payment-under-a-later-grant.md) goes by the grant's time even if the grant cannot be checked yet, and nothing looked again once the payment was paid.

**Fix.** A receipt that is paid, and whose grant proves to be forged, is confirmed with `wrong_till`.

**Test.** `TestANewPhoneWarnsOfAnOldPaymentThatWasShownUnderAForgedGrant`.

**Cost.** A new payment under a forged grant gets that warning too. No honest payer shows one.

**Second reader.** An honest payment does not get the warning at a till that learns of its committee late, with or without an accepted loss: `TestAnHonestPaymentUnderACommitteeThatTheTillLearnsOfLateIsNew`. By reading, one under a grant from a [lost handover](../../docs/operations.md#if-a-handover-is-lost) would, since nothing can check that grant.
