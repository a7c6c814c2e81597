Status: fixed

Found by: the review of 13a9591.

# 504: A used invitation opened the lock, and the sheet did not

**How it showed.** A locked wallet synced while an invitation was open. From then on the steward's letter opened it.

**Cause.** The lock follows the account's recovery key, and the view of an account did not say when that key was only an invitation's.

**Fix.** The view has `invited`. While it is set, the last sheet that the wallet knew goes on opening it.

**Tests.**

- `TestLong_AnInvitationOpensNoLockAndTheSheetStillDoes`
- `TestALockThatIsSetWhileTheAccountHasNoRecoveryKeyOpensWithTheLastSheet`

**Cost.** One more key in the view of an account. A sheet that an invitation has cancelled opens the lock until the wallet hears of the next sheet.

**Second reader.** With the fix taken out, its test failed for the stated reason. By reading, an invitation that has expired or been cancelled still counts as one.
