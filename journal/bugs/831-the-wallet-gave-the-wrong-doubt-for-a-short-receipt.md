Status: fixed

Found by: a model, as second reader of the fix of 490.

# 831: The wallet gave a seller the wrong doubt for a receipt without its stretches

**How it showed.** It said "Too much from this payer is not confirmed yet. Find signal", even for a payer's first 0.01. Signal may not settle such a receipt.
The seller was not told that it may never be paid, nor to ask for its text, until a later sync, when the payer had gone. Since [490](490-a-short-receipt-behind-a-refused-one.md), the text is an honest regular's only way to a good receipt.

**Cause.** `needs_payer` shared the words of `much_unconfirmed`.

**Fix.** It has its own, in both languages.

**Test.** `TestLong_TheWalletSaysWhyAReceiptWaitsAndTakesItsLongText` gained that demand, and fails without the fix.

**Cost.** None.

**Second reader.** With the old words put back, its test fails on them. By reading, only a receipt that is not whole gets the new ones.
