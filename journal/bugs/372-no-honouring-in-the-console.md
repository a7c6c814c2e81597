Status: fixed

Found by: a second reading of the fixes of 309 and 420.

# 372: Nobody can honour a payment without the command line

**How it showed.** Since [309](309-retired-key-draws-what-it-gave-back.md), a lost device's payees may wait until they are honoured. The wallet says to ask a steward, and the console showed the amount but had no such order.

**Fix.** The account's page has a form for it, beside each device whose payees wait. The wallet has none, on purpose: a thief can make a payment wait too, so somebody should ask the payees first.

**Tests.** `TestLong_TheMemberAndTheStewardsSeeThatPayeesAreWaiting` now goes on until the payee is paid.

**Cost.** None.

**Second reader.** Without the form its test fails, and with it passes. Nothing else was tried.
