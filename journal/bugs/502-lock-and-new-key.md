Status: fixed

Found by: the review of 13a9591.

# 502: Setting a lock destroyed the only copy of a new recovery key

**How it showed.** A wallet accepted an invitation and lost signal before the answer. Its member set a PIN, and the account was left with a key that nobody held. With the PIN set first, the key lay in clear in the locked phone's files.

**Cause.** The key is kept in the keyring, which `SetLock` wrote afresh, and it was not encrypted.

**Fix.** Every version of the keyring carries it, and one with a lock has it encrypted under the key of the records. A tab also cannot overwrite one that another tab has saved since it looked.

**Tests.**

- `TestLong_SettingALockLosesNoNewRecoveryKey`
- `TestLong_ALockedWalletKeepsNoNewRecoveryKeyInClear`
- `TestTheRecoveryKeyOutlivesEveryChangeOfLockAndIsHiddenByEach`
- `TestATabCannotOverwriteARecoveryKeyThatItHasNotSeen`

**Cost.** The keyring's format changed.

**On the way.** The first fix encrypted it with no lock too. That hid nothing, since the key lay beside it, and it blinded the tests that search a phone's files for a recovery key. One of them said so.

**Second reader.** With the fix taken out, both browser tests failed for the stated reasons. Two crashes running, at every step of a change of lock, lost no key and left none in clear (`TestNoTwoCrashesLoseARecoveryKeyOrLeaveItBehindALock`). A late tab could still erase the new key: [520](520-late-tab-erases-a-new-key.md).
