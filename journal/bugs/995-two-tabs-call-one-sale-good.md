Status: fixed

Found by: the tester who attacked the fixes of 277 and 993, at ad587433.

# 995: Two tabs of one wallet each called one sale good

**How it showed.** One tab showed a request, and its receipt was scanned in another. Once it was confirmed the first tab noticed it, and showed a second "This payment is good", with no warning.

**Cause.** A tab that notices a sale left out only the payments that it knew when it drew the request.

**Fix.** If the wallet has a receipt for a noticed sale, and this tab is not checking one, it says "It is good, but count it once".

**Tests.** `TestLong_ASaleThatAnotherTabHasCalledGoodIsCountedOnce`.

**Cost.** Noticing a sale reads the kept receipts.
