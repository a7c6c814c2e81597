Status: fixed

Found by: a tester, at e5629717.

# 4350: A sync in a rush left out the news, and did not say `behind`

**How it showed.** After an outage, 300 devices synced at once. A till whose bill had been paid got its new balance, with no `bills_paid` and no `behind`.

**Cause.** A sync leaves out the news in a crowd, and the table notes that. The command then overwrote that note with whether the sync had failed.

**Fix.** The command keeps what the table says, and a failure only adds to it.

**Test.** `TestASyncThatLeavesOutTheNewsSaysThatItIsBehind`.

**Cost.** None.
