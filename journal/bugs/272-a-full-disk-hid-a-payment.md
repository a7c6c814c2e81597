Status: fixed

Found by: the model that tested the clients, at c0794c05.

# 272: On a full disk, the wallet made a payment and said "That did not work"

**How it showed.** The spend's small record fitted on the disk, and the next write did not. The wallet showed an empty history, a general failure and no receipt. The payment was confirmed later.

**Cause.** Chromium closes the database after a failed write. `Wallet.Pay` returned only the payment's id, so the page had to read the payment and its receipt back, and could not.

**Fix.** `Wallet.Pay` returns the receipt, and the page shows the payment from that and the draft, without reading anything.
The next thing that needs the storage says that it has failed, as in [270](270-not-saved-but-paid.md).

**Test.** `TestLong_ASavedPaymentShowsItsReceiptThoughTheStorageFailsNext`.

**Cost.** None. The wallet does not reopen a closed database by itself: the member frees space, and opens it again.

**Tester.** In Chromium on a really full disk, as many payments were confirmed as had been shown as made (6 of 6, and 5 of 5), and the next attempt said that the storage had failed. A payment and a refund whose following flush failed, and a refund on a full disk, each showed its receipt and was confirmed once. Firefox on a full disk gave no wrong answer either, and the test fails without the fix. While the disk stays full, a reload may still say only that the wallet cannot open; nothing was lost once there was room.
