Status: fixed

Found by: the model that tested the clients, at c0794c05.

# 270: The wallet said "nothing was done" of a payment that was saved

**How it showed.** One flush of Chromium's IndexedDB failed as a member paid a printed code. The wallet said that nothing was done, and to try again.
The record was in the browser's log all the same, and came back when the wallet was next opened. The member paid again, and both payments were confirmed.

**Cause.** Every failed write was reported as `not_saved`. A commit that is aborted may still be on the disk.

**Fix.** An aborted commit is `maybe_saved`, unless the error is the quota's and the database can still be read and lacks the record.
The error's name alone proves nothing, since Chromium gives the same one when the disk fills during a commit.

- A payment or a refund that may be saved gets a screen that says so, even after *Cancel*. It has no *Pay* button, and a reload leads to the history.
- A till that may have kept a receipt says so, and that the payer must not pay again.
- Elsewhere, the wallet and the console say to look before repeating anything. They say the same when the storage cannot be read (`storage_failed`).
- The console says that the committee has an order when only its own note of that failed, and shows that order if the same is asked for again.

**Tests.** `TestLong_APaymentWhoseCommitFailsLateIsNotSaidToBeUndone`, `TestLong_ATillThatMayHaveKeptAReceiptSaysSo` and `TestAnOrderThatWasCarriedOutButNotNotedIsNotDraftedAgain`.

**Cost.** Some writes that did fail are reported as unsure, and the member must open the wallet again to learn that. The browser tests stage the fault in the worker; the real flush was failed only by the tester's script.

**Tester.** In Chromium, a payment whose flush failed (with an I/O error, and with no space), and a refund likewise, said that it may have been made, and each was confirmed once; a receipt whose flush failed was said to be perhaps kept, and was there afterwards. In Firefox on a really full disk, "nothing was done" was true in 5 of 5, and on the command line 150 refunds on a disk that kept filling were each confirmed once. Both browser tests fail without the fix; the console's part was only read. A till that is killed, rather than failed, between keeping a receipt and showing its verdict calls it "Not a new payment" afterwards ([277](277-a-killed-till-calls-a-new-receipt-old.md)).
