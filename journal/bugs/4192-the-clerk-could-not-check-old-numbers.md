Status: fixed

Found by: a tester, at e5629717.

# 4192: A clerk's import fails halfway on an old number, or brings one twice

**How it showed.** A clerk's file of 401 members ended with an old number that had an account. It opened 400 accounts, failed, and never gave their invitations. Written as `No. 71`, the number got past the ledger, and its member had two accounts.

**Cause.** The clerk may not read accounts, and the check took that refusal to mean that there were no duplicates. The command dropped the accounts that it had opened when a later part was refused.

**Fix.** The query `old_numbers` tells the clerk which old numbers in use have the digits of those in the file, and the clerk's program then makes the stewards' check before it opens anything. If a number is taken meanwhile, `accounts.csv` is written for the accounts that are open, and the console offers their invitations.

**Tests.** `TestTheClerkLearnsWhichOldNumbersAreInUseButNotWhoseTheyAre`, `TestAClerksImportThatStopsAtAnOldNumberGivesTheInvitationsSoFar`, and `TestLong_AClerksFileThatRepeatsAnOldNumberOpensNothing` in `e2e`.

**Cost.** The clerk learns the old numbers that have the same digits, apart from zeros, as one that it names, and in which run of 30,000 accounts they are. It learns no name and no account. A clerk's import of old numbers fails with `newer_version` until the nodes are upgraded.
