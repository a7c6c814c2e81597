Status: fixed

Found by: the review of 13a9591.

# 509: A link could erase the key, and a crash could leave it in clear

**How it showed.** A link to the wallet `main#key3` and two taps erased the keyring of `main`. A crash as joining ended left a keyring with both keys, whatever lock was set later.

**Cause.** A wallet's name went into its database's name as it was. Only a locked vault tidied up after a crash.

**Fix.** The name is escaped. Every vault erases the versions on either side when it opens, and the one before last ahead of each change.

**Tests.**

- `TestLong_ALinkCannotHaveTheMemberEraseTheKeyOfTheirWallet`
- `TestACrashWhileJoiningLeavesNoKeyBehindALaterLock`

**Cost.** A wallet with no lock also deletes two databases as it opens.

**Second reader.** With the fixes taken out, both tests failed for the stated reasons. Two crashes running left no key in clear behind a lock.
