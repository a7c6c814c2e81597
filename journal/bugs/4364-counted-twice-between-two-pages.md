Status: open

Found by: a review, as what was left of [3521](3521-a-balance-counted-a-receipt-that-it-did-not-ask-about.md).

# 4364: A balance counts a receipt that is confirmed between two pages of one read

**How it showed.** A shop asked about its receipts in two pages. One from the first page was confirmed before the second, and signal was then lost. Until its next sync the shop showed 0.17, as balance and arriving, where it had earned 0.10. A page holds from 512 to 8,000 receipts, and the test makes it smaller.

**Cause.** Only the last page brings the balance, and it does not ask again about the receipts that earlier pages left open.

**What is left to try.** Read the balance with the first page, and add to it what later pages find to be confirmed above its height. Or keep the last page's balance only if no earlier page left a receipt open. No fix has been tried yet.

**Test.** `TestAReceiptThatIsConfirmedBetweenTwoPagesOfAReadIsNotCountedTwice`, which is expected to fail.
