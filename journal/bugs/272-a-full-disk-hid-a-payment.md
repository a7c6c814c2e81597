Status: fixed

Found by: the tester of the clients, at c0794c05.

# 272: On a full disk, the wallet made a payment and said "That did not work"

**How it showed.** The spend's small record fitted on the disk, and the next write did not. The wallet showed an empty history, a general failure and no receipt. The payment was confirmed later.

**Cause.** Chromium closes the database after a failed write. `Wallet.Pay` returned only the payment's id, so the page had to read the payment and its receipt back, and could not.

**Fix.** `Wallet.Pay` returns the receipt, and the page shows the payment from that and the draft, without reading anything.
The next thing that needs the storage says that it has failed, as in [270](270-not-saved-but-paid.md).

**Test.** `TestLong_ASavedPaymentShowsItsReceiptThoughTheStorageFailsNext`.

**Cost.** None. The wallet does not reopen a closed database by itself: the member frees space, and opens it again.
