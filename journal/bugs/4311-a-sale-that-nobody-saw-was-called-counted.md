Status: fixed

Found by: a tester, at e5629717.

# 4311: A sale that nobody saw was called counted

**How it showed.** A till noticed a payment while it was out of view, and the phone then closed the browser. The first verdict that the seller saw was "Not a new payment".

**Cause.** A scanned receipt counted as told only once its verdict could be read. A payment that was counted from the statement, by itself or in a bill's sum, counted as told at once.

**Fix.** Both now have the mark `Untold` until the verdict could be read. Until then, the receipt is good, with the warning to count it once.

**Test.** `TestASaleThatWasCountedUnseenGetsOneVerdictWithAWarning` and `TestAPartInASumThatNobodySawIsNotCalledCounted`, in `web/internal/wallet`, and `TestLong_ASaleThatIsNoticedCountsAsToldOnlyOnceItWasInView`, in `web`.

**Cost.** A noticed sale takes one more write. Its row is kept until it is told, as that of a receipt is. A program that calls `Notice` must then call `ToldNoticed`, and one that calls `Review` must then call `Told`.
