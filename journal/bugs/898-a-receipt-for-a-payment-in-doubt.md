Status: fixed

Found by: the model that attacked the fix of 876, at 4339ddbb. That fix caused it.

# 898: After a loss, a stopped copy made a receipt for a payment that it had rightly refused

**How it showed.** A copy's payment had lost its number before the backup. After an accepted loss the copy ran `balance`, and then `receipt 1`. A till that had not heard of the bar called that receipt good, and was never paid.

**Cause.** Since [876](876-a-refusal-outlives-a-loss.md) a loss puts refused payments in doubt, and only a refused one was denied a receipt.

**Fix.** A known copy makes no receipt for an unconfirmed payment that is in doubt. Nor does a repeated `pay` print the one that it kept: it says that the payment was saved, and not to pay again.

**Test.** `TestACopyMakesNoReceiptForARefusedPaymentThatALossHasPutInDoubt` and `TestACopyThatRepeatsAPaymentInDoubtShowsNoReceipt` fail without the fix. The finder's script now gets `restored_copy`.

**Cost.** Such a copy must sync before it can show the receipt again.

**What failed on the way.** The first fix missed the repeated `pay`, as a tester showed.

**Tester.** A tester attacked the fix on seven real nodes at e4696499. After a loss and a `balance`, `receipt 1` said `restored_copy` four times of four, and the test fails with the fix taken out. One narrow way is left: if the first `pay` could not print its answer, the same `pay` again still gives the receipt, which a till calls good and is never paid for. The wallet was not tried.
That has since been mended, as said above.

A second tester attacked the repeated `pay` on seven real nodes at 7f668970. A copy gave no receipt for a payment in doubt, five times of five; further repeats paid nothing more, and an honest device still got its receipt again after a loss. The new test fails with the change taken out. An unread "Not paid" notice from before the loss is still printed above the new message, though the next sync may pay that payment; the wallet was not tried.
