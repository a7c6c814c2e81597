Status: fixed

Found by: a review, with the command line. No release had it.

# 3230: A folder of release 3.0.0 could not be read on a full disk

**How it showed.** With no room to write, `bills` and `payments` failed with "write sales.db" on a folder that 3.0.0 had last used. That release read it.

**Cause.** Opening the table counted its takings afresh, so every read became a write until one had been saved.

**Fix.** The recount goes with the first transaction that changes the table's head anyway. Until then, a day's takings are added up from its rows.

**Test.** `TestTotalsInWhichAnEarlierReleaseCountedWagesAreMadeAfresh`, in `device/sales`.
