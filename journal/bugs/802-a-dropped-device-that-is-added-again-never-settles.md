Status: fixed

Found by: the model that attacked the fixes of 761, 765 and 766, at 3ab39872.

# 802: A dropped device that was added again could never have its payments confirmed

**How it showed.** A device paid 2.00, and an accepted loss took its enrolment. It synced, and stopped. The order was given again, and its key got the same number.
Every sync then failed with `ahead`, and the payee was never paid.

**Cause.** The fix of [766](766-a-device-that-the-ledger-lost-goes-on-paying.md) stopped the device for good, and a stopped device asks for no grant. So none ever covered its log.

**Fix.** Each certified answer about the device's own key and number says whether it is dropped, unless a loss has been accepted since that answer.
If the answer names the device's account, it goes on, as it would have if it had not synced in between. Any other reason for stopping stays.
If the answer names another account, it is dropped, even if it was not before: its requests would name an account that is no longer its own.
Retiring a device that turns out to have been added again fails with `ahead`, until a sync has had its payments confirmed.

**Tests.** `TestADroppedDeviceGoesOnOnceItsOrderIsGivenAgain`, `TestADeviceThatIsAddedAgainToAnotherAccountAsksForNoPayment`.

**Cost.** A key that is added again under another device number stays stopped, since its entries are signed with the old one.
One that is added to another account must be reported lost there, and any grant that it has won becomes a hold.

The payments of a key with another number are never confirmed, just as if it had not been added again. That has no page of its own, since it is [the cost of an accepted loss](../../docs/operations.md#with-too-few-archives), and no more:
the runbook said before this fix that devices which were added are gone, and that a stranded device's payments can never be confirmed.
The device pays no more, keeps its payments for the stewards, and sets nothing aside under the new number: `TestADroppedDeviceThatIsAddedAgainUnderAnotherNumberStaysStoppedAndKeepsItsPayments`.

**Tester.** On seven real nodes, a dropped device that was added again had its payment confirmed, settled the receipts that it had taken meanwhile, and went on; added to an account with another number, or under another device number, it stayed stopped. Both tests fail with the fix taken out, and the one older test that changed only gained a field in its scripted answer. The fix brought bug 816: "the device's account" is only a number, so the member who gets a lost member's number can add her public keys, and her stopped till and wallet then take payments for him. A device that was retired first does not go on, but still sets a grant aside, and retiring one that was added elsewhere wrongly says that its place is free (bug 818).
