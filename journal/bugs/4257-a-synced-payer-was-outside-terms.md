Status: fixed

Found by: a tester of the fix of 4101, which caused it.

# 4257: After the lifetime was shortened, a payer that had just synced was outside a till's terms

**How it showed.** The lifetime went from 14 days to 7. A phone with signal could not pay a till that had terms: `outside_terms`, "sync first". No sync helped, for up to seven days. After an accepted loss, the same old stopwatch was paired with the short lifetime, so a reply that renewed 850.00 left `grant_expired`.

**Cause.** The fix of 4101 kept the earlier grant's end by keeping its stopwatch, and the terms read that stopwatch as the time since the last sync.

**Fix.** The grant takes its renewal's stopwatch, with a lifetime that keeps its end. That first let a late answer about the earlier grant look as if the clock had been set, so that the grant counted afresh and outlasted its expiry. Seed 372 of `TestLong_AGrantFollowsFromTheNewestAnswerOnManySeeds` found it. Only the answer to a newer request can now show that.

**Test.** `TestAPayerWhoHasJustSyncedIsWithinTermsAfterTheLifetimeIsShortened`, in `client`. The case after a loss has only the tester's script, which now passes.
