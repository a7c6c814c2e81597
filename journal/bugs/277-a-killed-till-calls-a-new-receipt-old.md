Status: fixed

Found by: the model that attacked the fixes of 270 to 274, at 37352486.

# 277: A wallet that died before its verdict called an honest receipt "Not a new payment"

**How it showed.** The browser was killed after a till had kept a receipt, and before it drew the verdict. Scanned again, the receipt got the red cross of a replay, and was never called good. Leaving the screen during the check did the same.

**Cause.** The wallet gave the device no ticket, as the command line does, so the device kept no open answer.

**Fix.** `Wallet.Receive` uses a ticket, and the page calls `Wallet.Told` once the verdict is drawn. Until then the receipt gets its verdict again, but never in green: it says to count it once, and to give nothing more if something was handed over or refunded.

**Tests.** `TestAReceiptGetsItsVerdictAgainUntilThatIsShown` and `TestLong_AReceiptWhoseVerdictWasLostIsGoodButCountsOnce`.

**Cost.** One more write after each verdict. If the wallet dies before that write, or it fails, each replay gets this warning in the place of a refusal.

**Tester.** In Chromium against seven nodes, a till that was killed after the first, second or third fsync of a scan, or left during the check, said "count it once" at the next scan (6 of 6). No receipt was scanned to green twice, and no honest first scan was doubted, with two tabs scanning at once, a double submit, a race with the noticed payment, a second till, a bill in parts, or a failed fsync. Two small things remain: a kill about a tenth of a second after the verdict is drawn still gives "Not a new payment" ([257](257-a-verdict-of-a-tenth-of-a-second.md)), and a tab that shows the request calls the sale good too after another tab has scanned it ([995](995-two-tabs-call-one-sale-good.md)). Both tests fail with their part of the fix taken out.

**Tester.** On the page: by reading, every replay gets the warning until that write works, and not only "the first".
