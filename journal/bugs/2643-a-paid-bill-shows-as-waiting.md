Status: fixed

Found by: a model that tested the wallet, which saw it once and kept no script. This is the way that we found to repeat it.

# 2643: The wallet shows a paid bill as waiting

**How it showed.** A bill's screen was open with no signal. The bill was paid, and 250 other payments followed. After a sync that worked, the screen said *Waiting* for another 44 s, and offered to cancel the bill.

**Cause.** A sync brings the newest 200 lines. The history's screens fetched the rest, but the bills' screens left that to a later sync. And only the list of bills said that it might be out of date.

**Fix.** Both screens fetch what the wallet lacks. An unpaid bill's own screen says that it may have been paid while the wallet is behind or has no signal.

**Cost.** Opening a bill fetches missing history, as opening the history does.

**Test.** `TestLong_ABillsScreenSaysThatItMayBePaidUntilItHasAllTheNews`.
