Status: fixed

Found by: a model that tried other systems' bug reports on this one.

# 2057: statements lost or doubled an hour on a day with no midnight

**How it showed.** Where summer time starts at midnight, a payment at 23:30 was in neither of two consecutive statements, or one at 00:30 was in both.

**Cause.** The end of a day was its start plus one day, and that start was an hour off. The console had the same mistake in its own code.

**Fix.** The command and the console share one function, which searches for the moment at which the local calendar reaches a date. So a day ends exactly where the next begins. Exports, audits and reports go by UTC, and the wallet's takings work out each end of a day separately, so they were right.

**Cost.** None.

**Tests.** `TestEachDayEndsWhereTheNextBeginsInEveryZone` in `app/table`.
