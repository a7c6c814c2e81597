Status: fixed

Found by: a model, as second reader of the fix of 490.

# 790: A receipt that waited for ever kept its till from retiring

**How it showed.** A till held a receipt whose payer had withheld its stretches, and never synced. `device retire` said `receipts_waiting` and "retire it later", each time. Any member can do that to a till for 0.01.
A wallet could then be neither removed nor erased, even one that had stopped as a copy, for which that is the only way on.

**Cause.** Retiring waited for every receipt, and [some cannot be decided](490-a-short-receipt-behind-a-refused-one.md) without their payer.

**Fix.** It still refuses at first, since such a receipt may yet be paid. `device retire --anyway`, and "Remove it anyway" in the wallet, hand in all that they can and go on.
The folder keeps the receipts, and a sync still settles them. The wallet warns that they may never be paid, and may then be erased, unless another has come since.

**Tests.** `TestATillThatACheatKeepsWaitingCanRetireAnywayAndLosesNoReceipt`, `TestACopyWithAReceiptThatWaitsForEverCanStartOverIfItsMemberSaysSo`, `TestATillRetiresAnywayAndItsReceiptIsStillPaid` and `TestLong_AWalletWithAReceiptThatWaitsIsRemovedIfItsMemberInsists`.

**Cost.** One flag, and one button.

**Second reader.** Without the count of forgone receipts its test failed. The command line keeps the receipts and says so. The wallet did not say what would be lost, and then hid it: [830](830-a-removed-wallet-hid-what-it-was-owed.md).
