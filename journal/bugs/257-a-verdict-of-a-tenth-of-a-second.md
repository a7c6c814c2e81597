Status: fixed

Found by: the model that attacked the fixes of 277 and 993, at ad587433.

# 257: A verdict that was on the screen for a tenth of a second counted as told

This is what was left of [277](277-a-killed-till-calls-a-new-receipt-old.md). No money was lost.

**How it showed.** The browser was killed just after a receipt's verdict was drawn, too soon for anyone to read it. Scanned again, that honest receipt got "Not a new payment", above its row in the history. It showed in 4 of 4 runs that aimed at that moment.

**Cause.** The page noted a verdict as told one frame after drawing it.

**Fix.** It notes that once the page has been in view for two seconds at a stretch, or the seller goes to another screen or scans again. So a replay in the same tab is refused however soon it comes.
Until then a replay gets "It is good, but count it once", and is never plainly good.

**Tests.** `TestLong_AVerdictCountsAsToldOnlyOnceItCouldBeRead`, and for the other side `TestLong_APartThatIsShownAgainAtOnceIsRefused`.
The first used to wait for the wrong note and then fail, so it could never pass. It now closes the wallet at each stage, and reads the next verdict.

**Cost.** If a tab is closed or hidden within two seconds of a verdict, and the seller has pressed nothing, a replay in another tab or after a restart is warned of and not refused. The wallet keeps that receipt until then.
The page cannot know that the seller looked: one who does not for those two seconds, and whose browser then dies, still finds the payment only in the row under "Not a new payment".

**Tester.** A tester who wrote none of the fix killed Chromium after a verdict, at 62f222b1, on seven real nodes. After five kills at 50 to 1,500 ms the receipt got "count it once", and was refused on the next scan; after one at 3 s it was refused at once. The new test fails with the fix taken out, and is stricter than the old one. The promise is weaker by the recorded cost: a replay in another tab or after a restart is only warned of until the verdict has had two seconds in view, and it was never plainly good.
