Status: fixed

Found by: the tester who attacked the fix of 763.

# 768: an import that an accepted loss had taken was run again with no check of its names

**How it showed.** One of its members had been admitted again since the loss, and got a second account. It showed in two runs of two.

**Cause.** The fix of [763](763-an-import-that-waited-was-not-checked-again.md) took the file `accounts.csv` for proof that the import was finished.

**Fix.** That shortcut is gone. A finished import is known by its accounts, like one that is part done.

**Tests.** `TestAnImportChecksItsNamesAgainThoughItHasTheMembersOwnKeysOrAnOldResult` puts such a file in the folder.

**Cost.** None, since the fix of [805](805-sent-is-not-carried-out.md) has the ledger say whether it is finished.
