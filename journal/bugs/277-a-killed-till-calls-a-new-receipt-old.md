Status: fixed

Found by: the tester who attacked the fixes of 270 to 274, at 37352486.

# 277: A wallet that died before its verdict called an honest receipt "Not a new payment"

**How it showed.** The browser was killed after a till had kept a receipt, and before it drew the verdict. Scanned again, the receipt got the red cross of a replay, and was never called good. Leaving the screen during the check did the same.

**Cause.** The wallet gave the device no ticket, as the command line does, so the device kept no open answer.

**Fix.** `Wallet.Receive` uses a ticket, and the page calls `Wallet.Told` once the verdict is drawn. Until then the receipt gets its verdict again, but never in green: it says to count it once, and to give nothing more if something was handed over or refunded.

**Tests.** `TestAReceiptGetsItsVerdictAgainUntilThatIsShown` and `TestLong_AReceiptWhoseVerdictWasLostIsGoodButCountsOnce`.

**Cost.** One more write after each verdict. If the wallet dies before that write, or it fails, the first replay gets this warning in the place of a refusal.
