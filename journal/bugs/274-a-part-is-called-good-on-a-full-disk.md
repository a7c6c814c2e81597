Status: fixed

Found by: the model that tested the clients, at c0794c05.

# 274: On a full disk, a till called 5.00 towards 50.00 a good payment

**How it showed.** The disk filled just after the receipt was kept. The wallet showed a green "This payment is good", with nothing of the 45.00 that was due, in 18 of 20 runs. `receive --request` exited 0.

**Cause.** The sum of a bill's parts needs the storage. If it failed, the error was dropped, so that a kept receipt should not seem to have failed, and with no sum both programs took the receipt for the whole sale.

**Fix.** Such an answer has the doubt `not_added_up`, and `receive` exits 1. The receipt is kept, and settles as ever. One payment of exactly what was asked needs no sum, and is still good.

**Tests.** `TestAPartNeverPassesForTheWholeSaleThoughTheTillsDiskFills`.

**Cost.** One more doubt for callers to know.

**What failed on the way.** The first version doubted an exact payment too, and `TestAKeptReceiptDoesNotFailIfItsPartsCannotBeAddedUp` failed.

**In a browser.** `TestLong_APartIsAddedUpThoughTheStorageFailsNext` closes the database just after the receipt is kept, and reads the screen in both languages.

**Tester.** A part of 5.00 towards 50.00 with no other doubt was never called the whole sale (Chromium on a really full disk or with a flush failed, Firefox on a full disk, the command line with writes failed in turn and on a disk that kept filling), and both tests fail without the fix. The page's "one payment of exactly what was asked needs no sum" was untrue of the rest of a bill: 1.00 was called good with no word of a doubtful 49.00, in 20 of 80 runs on a full disk, and in 0 of 80 once that was mended ([276](276-the-rest-of-a-bill-with-no-sum.md)). Its "such an answer has the doubt `not_added_up`" is untrue of a part that the till cannot check: with the browser's quota used up, that showed no sum, and turned into "This payment is good" once it was confirmed, in 5 of 5.
