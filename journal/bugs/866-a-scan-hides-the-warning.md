Status: fixed

Found by: the model that attacked the fix of 995, at 91000a07.

# 866: Two tabs could each call one sale good, if one was checking a code at that instant

This is what was left of [995](995-two-tabs-call-one-sale-good.md).

**How it showed.** One tab showed a request, and another scanned its receipt. Just as the first learnt that the sale was confirmed, it was given some code. It then showed "This payment is good", with no warning. It showed in 6 of 6 runs that pressed within 5 ms, and not at 15 ms.

**Cause.** The warning was left out while the tab was checking any code, since that might be this very receipt, whose only verdict this would be.
Reading the code showed a second way. `Wallet.Counted` looked for receipts before it counted the sale, so another tab could take one as new in between.

**Fix.** `Wallet.Counted` counts first, and then names each payment whose receipt the wallet has. The warning is left out only if a check on this very screen took each of those as new, and not as one that may be forged.
The page waits up to two seconds for checks that are under way, and then warns.

**Tests.** `TestLong_ASaleThatAnotherTabHasCalledGoodIsCountedOnceThoughThisOneIsScanning` and `TestAReceiptThatAnotherTabTakesWhileItsSaleIsCountedIsDoubtedOrReported`.
`TestLong_ANoticedSaleIsPlainlyGoodOnlyIfThisTabTookItsReceiptAsNew` holds both sides, with a check whose answer comes late.

**Cost.** A noticed sale's verdict can come two seconds later. If the tab's own check of its receipt takes longer than that, an honest sale gets "It is good, but count it once".

**Tester.** A tester who wrote none of the fix tried it at 62f222b1, on seven real nodes in Chromium, giving a tab the receipt within 40 ms of noticing its sale. All 12 sales that another tab had taken got "count it once" (the code went in before the verdict in 6), and all 11 that no other tab had seen were plainly good. The three tests fail with the fix taken out. One other way still worked, 3 times of 3: two tabs that each ask for the rest of one bill both notice its payment, and both call it plainly good.
What the tester found is [868](868-two-tabs-notice-one-sale.md).
