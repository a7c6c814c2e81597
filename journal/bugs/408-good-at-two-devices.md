Status: fixed

Found by: the review of 13a9591.

# 408: A typed payment's receipt was good at two devices when the main one changed

**How it showed.** Both the old and the new main device called one receipt good, even after both had synced in a rush. A new phone called good what the old one had settled a week before.

**Cause.** The receipt belonged to the main device, which is a setting, and each device went by its own last view of it.

**Fix.** It belongs to the oldest device in use, which no setting changes. A device that takes over from a lost one notes the certified time at which it first saw that, and calls good only receipts whose grants are from then or later.
It goes by the grant, since a payer chooses the payment's own date. A lost device that is still used is [435](435-lost-till-still-in-use.md).

**Tests.** `TestAFormerMainDeviceThatHasSyncedCallsNoTypedPaymentGood`, `TestAReceiptIsGoodAtOneDeviceThoughTheMainOneChanges`.

**Tests whose demands changed.** In `TestAMainDeviceThatKnowsItWasReplacedDoubtsAReceiptThatNamesNoDevice` and `TestAmongTillsForStaffTheOldestInUseTakesAReceiptThatNamesNoDevice` the payer now syncs after the change.

**Cost.** Typed payments are pending at a main device that is not the oldest. After the oldest is replaced, they are pending from each payer until that payer has synced. Payments that answer requests are not affected.

**Second reader.** Without the time of taking over, the test of a new phone fails as stated. The two changed tests add only the payer's sync that the new rule needs. By reading, an account's only device still calls typed payments good, except from payers who have not synced since it replaced another; a till that is not the oldest device keeps them as pending, and refuses none.
