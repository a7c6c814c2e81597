Status: fixed

Found by: the review of 13a9591.

# 319: The console pays a twin, and withholds the invitations of a part of an import

**How it showed.** An order that was left on the screen never warned that an equal pay-out had been made since. An import that was carried out in part offered no invitations for its 400 accounts.

**Cause.** The warning was drawn once. Invitations were offered only if every order was done.

**Fix.** The warning is gone, since the ledger pays once under each reference ([302](302-a-correction-sends-the-mistake.md)), and the page says so if nothing was done. Invitations are offered for whichever parts are done, in any sequence.
Given again after a change of stewards, the same file keeps its keys and opens only what is left.

**Tests.** `TestLong_AnOrderThatIsLeftOnTheScreenDoesNotPayWhatWasPaidMeanwhile`, `TestLong_AnImportThatWasCarriedOutInPartGivesItsInvitations`, `TestAnImportThatIsCutShortGivesTheRightInvitationsAndCanBeFinished`.
The review's first test asked for a warning before signing. It now signs, and demands that nothing more is paid.

**Cost.** A pay-out in the console needs a reference.

**Second reader.** With the names taken out of the ledger, the first test failed. The console's import was only read; its check of the clerk's count shared [385](385-a-clerks-import-cannot-be-finished.md).
