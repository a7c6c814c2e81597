Status: fixed

Found by: the review of 13a9591.

# 403: One sale was refunded twice

**How it showed.** By two commands or tabs at once, by a confirm screen that was left open, or by two devices with no signal.

**Cause.** What was left to refund was checked apart from the payment, and any device could refund.

**Fix.** The device checks it in the operation that saves the refund. And [only one device](../../docs/money.md#refunds) may refund a payment; the others refuse with `not_its_refund`.
What a device can still do after it is reported lost is [435](435-lost-till-still-in-use.md). A device with no history, as in the lab's simulations, is not checked.

**Tests.** `TestRefundsThatRunAtOnceOnOneFolderPayBackOnce`, `TestTwoDevicesWithNoSignalDoNotBothRefundOnePayment`, `TestAWalletThatKnowsOfARefundDoesNotPayItAgain`, `TestEachPaymentCanBeRefundedByOneDeviceOnly`.

**Tests whose demands changed**, since they had a second device refund:

- `TestRefundCountsWhatAnotherDeviceHasPaidBack` is now `TestOnlyAPaymentsOwnDeviceRefundsIt`, and demands the refusal. So does the review's `TestAWalletThatKnowsOfARefundDoesNotPayItAgain`.
- `TestATillDoubtsAReceiptThatItKnowsWasRefunded` and `TestOnlyThePayeesRefundCallsABillOff` make their odd refund with a device that has no history, and demand the same.
- In `TestLong_HistoryHasReferencesRefundsAndASpreadsheet` the payment now names the phone that refunds it, which is not the account's oldest device.
- `TestLong_APaymentSaysWhereItsNoteIsKeptAndIfItWasRefundedTwice` no longer looks for the warning to refund from one device only, which has gone.

**Cost.** A member must refund at the device that took the sale. If that is gone, the money goes back as a plain payment, which is not marked as a refund and so counts as a sale for the dues. `refund` searches the history twice.

**Second reader.** Without the checks, the tests of two devices and of the wallet fail. `TestRefundsThatRunAtOnceOnOneFolderPayBackOnce` still passed, since equal commands take turns since 402; half of its commands now give the amount, and it fails without the fix. The changed tests are as strict under the new rule. A successor could still refund a sale a second time, which is [461](461-refunded-before-it-was-lost.md).
