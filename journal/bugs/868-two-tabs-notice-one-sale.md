Status: fixed

Found by: the model that attacked the fixes of 866, 291 and 294, at 62f222b1.

# 868: Two tabs that both asked for the rest of a bill each called its payment good

This is what was left of [866](866-a-scan-hides-the-warning.md) and [995](995-two-tabs-call-one-sale-good.md).

**How it showed.** A customer paid 0.01 twice towards one bill, and each of two tabs scanned one receipt and asked for the rest. The customer paid that once. Both tabs noticed it and showed "This payment is good", with no warning, in 3 of 3 runs. No race or fault was needed.

**Cause.** A tab that noticed a sale asked only whether the wallet had its receipt. The device also knew that the sale had been counted, but told only a tab that scanned it.

**Fix.** The device remembers a sale in two ways: by its receipt, or as counted, if it was noticed or was in a sum. Scanning and noticing now both heed both, for as long as the device keeps them, which is until the sale's receipt has expired.
`Device.Count` says, under the lock that it counts under, whether a part had been counted before, and the tab then shows "It is good, but count it once". A screen counts its sale only once, so that it does not warn of itself.

**Tests.** `TestLong_ASaleIsPlainlyGoodOnlyInTheFirstTabThatNoticesIt`, `TestASaleIsNewOnlyToTheFirstTabThatNoticesIt` and `TestASaleThatWasInAnotherTabsSumIsNotNewWhenItIsNoticed`.

**Cost.** An honest sale in parts can get the warning, if it is noticed in the instant in which the same tab adds it up from a receipt. So can a sale in both of two tabs, if one takes its receipt just as both notice it, or if the tab that notices it first warns because another has the receipt of one of its parts.

**What failed on the way.** The warning first said that the receipt had been scanned, also of a sale that had only been noticed. It now says that the payment was seen.

**Tester.** At abe422c3, on seven real nodes with Chromium, exactly one tab called a noticed sale plainly good in each of 3 runs with two tabs and 6 with three, and its receipt was doubted after a reload. Twelve honest sales in one tab, whole or in parts, got no warning, though the page was made to change every 5 ms. The three tests fail with the fix taken out, and the browser test also fails without the rule that a screen counts once. Two small things were found: the warning said that a receipt "was scanned before" when the sale had only been noticed, and both tabs warned of an honest sale in 5 of 12 runs in which one showed the whole request and the other asked for the rest.
