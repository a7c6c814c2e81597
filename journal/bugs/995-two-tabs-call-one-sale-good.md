Status: fixed

Found by: the model that attacked the fixes of 277 and 993, at ad587433.

# 995: Two tabs of one wallet each called one sale good

**How it showed.** One tab showed a request, and its receipt was scanned in another. Once it was confirmed the first tab noticed it, and showed a second "This payment is good", with no warning.

**Cause.** A tab that notices a sale left out only the payments that it knew when it drew the request.

**Fix.** If the wallet has a receipt for a noticed sale, and this tab is not checking one, it says "It is good, but count it once".

**Tests.** `TestLong_ASaleThatAnotherTabHasCalledGoodIsCountedOnce`.

**Cost.** Noticing a sale reads the kept receipts.

**Tester.** A tester ran the finder's script on the real programs at 91000a07, where the second tab warned in 2 of 2 sales, and saw the test fail for the stated reason with the fix taken out; no existing test or promise was changed. In one tab, all 31 honest sales were plainly good: noticed, scanned with and without a network, both within moments of each other, and paid in parts. With two tabs, a receipt that was scanned just after the other tab had noticed its sale was not called good, in 10 of 10. One gap is left, bug 866: if the noticing tab is checking any code in the same 10 ms or so, it leaves the warning out, and both tabs call the sale plainly good (6 of 6 tries that aimed at that moment).
