Status: fixed

Found by: `TestLong_TwoOfThreeStewardsImportMembersOnce`, on a busy machine.

# 645: The console gave a whole job twenty seconds, however well the committee answered

**How it showed.** On a machine whose load was over 300, `TestLong_TwoOfThreeStewardsImportMembersOnce` failed: a steward approved an import, and was told that the committee could not be reached.

**Cause.** An approval takes three reads of the inbox, and two commands for every 400 members, all within one limit of 20 s. Each try began again with the first order, so on a slow link a large import could never be approved.
We did not measure the steps of the run that failed.

**Fix.** The limit counts from the last confirmation, or answer to a query. The console, the wallet and the command line now share that rule. The wallet's six seconds to fetch credit at a counter are still for the whole job.

**Test.** `TestAnImportIsApprovedOverASlowLinkAndASilentOneIsGivenUp` fails without the fix.

**Cost.** A steward may wait over 20 s for a job that is being answered.

**Second reader.** Its test fails without the fix. By reading, no job of the console asks again and again while it waits, so each still ends.
