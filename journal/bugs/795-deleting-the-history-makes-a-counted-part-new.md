Status: fixed

Found by: the model that attacked the fixes of 761, 765 and 766, at 3ab39872.

# 795: Deleting the history let a counted part buy goods again

**How it showed.** 0.01 closed a bill of 50.00, whose 49.99 was in the statement. The folder `history` was deleted, as the guide allows. The receipt for the 49.99 then closed the bill again.

**Cause.** The fix of [765](765-one-bill-is-paid-in-full-again-and-again.md) kept the counted parts in the history, though they cannot be fetched again.

**Fix.** They are in the device's own record, and the device doubts their receipts as it does any that may have been paid before. The history's list is gone.

**Tests.** `TestDeletingTheHistoryDoesNotMakeACountedPartNew`, `TestCountedPartsTakeOneEntryForEachPayerAndBillUntilTheirReceiptsExpire`.

**Cost.** The record has a new kind of part, which an older build refuses. There is one, of about 50 bytes, for each bill and paying device in such a sum, and it is dropped after a grant's lifetime.
It holds the first and last number counted, so a part between them that lay in a gap of the history is doubted too.

**What failed on the way.** A till with a fresh history cannot doubt every part in it instead: an honest payer with signal is often confirmed before showing the receipt.
A cap on the list would have let a payer switch off a till's sums with many small parts.

**Tester.** On seven real nodes, the counted 49.99 got `wrong_till` after the history was deleted, and was doubted in Chromium after a reload. The test of deleting the history fails when the counted parts are not saved. The fix brought bug 817, which the page's costs lack: the record has no hash of the entry, so after an accepted loss a new device with a lost one's number has its honest payment of the same bill doubted.
