Status: fixed

Found by: a model, as second reader of the fix of 790.

# 830: A wallet that was removed anyway hid what it was owed, and never handed it in again

**How it showed.** After [790](790-a-receipt-that-waits-kept-its-till-from-retiring.md), the warning before "Remove it anyway" named no payer and no amount, so 0.01 from a cheat looked the same as a day's takings.
The only screen after it had a green tick and "Erase the wallet from it", with no warning. The receipts and their claim numbers were out of reach, and one that only had to wait was never handed in again.
By reading, a receipt that another tab took meanwhile could be neither handed in nor erased.

**Cause.** That screen was made for a wallet that has nothing left, and a removed wallet does not sync.

**Fix.** Both screens list each unpaid receipt, with its payer, amount and claim number. The second warns that erasing may lose them, and has "Try again", which hands them all in.
A removed wallet still does not sync by itself, and has no screen that takes a receipt's whole text.

**Test.** `TestLong_ARemovedWalletShowsWhatItIsOwedAndCanHandItInAgain`, in both languages, fails without the fix.

**Cost.** None.

**Second reader.** With the old screens put back, its test fails for want of the amount and the claim number. By reading, every unpaid receipt is listed, however old.
