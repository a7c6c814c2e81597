Status: fixed

Found by: the model that attacked the fixes of 851 to 854, at 306e4c0f.

# 858: a steward who corrected the dues was advised to charge them again

**How it showed.** Another share under a used reference was refused by `order approve`, `order submit` and the console with "if you mean another, give it a new one". A steward who did so charged every member a second month.

**Cause.** [852](852-repeated-dues-still-set-the-rates.md) replaced that advice only in `levy set`. Every other way prints the protocol's words for `name_used`.

**Fix.** Those words now say that a new reference pays or charges once more, and how to correct only the rates.

**Test.** `TestNoWayOfCorrectingDuesIsAdvisedToChargeThemAgain`.

**Cost.** The refusal of a pay-out mentions dues too. The code and the formats are unchanged.

**Tester.** On seven real nodes at ea04d91a, `order approve` of another share under a used reference said that a new one would charge once more, and how to correct only the rates (2 of 2). With the old words put back, the test fails on "give it a new one". The console's page was not tried.
