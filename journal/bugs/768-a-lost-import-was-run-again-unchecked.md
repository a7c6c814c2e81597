Status: fixed

Found by: the model that attacked the fix of 763.

# 768: an import that an accepted loss had taken was run again with no check of its names

**How it showed.** One of its members had been admitted again since the loss, and got a second account. It showed in two runs of two.

**Cause.** The fix of [763](763-an-import-that-waited-was-not-checked-again.md) took the file `accounts.csv` for proof that the import was finished.

**Fix.** That shortcut is gone. A finished import is known by its accounts, like one that is part done.

**Tests.** `TestAnImportChecksItsNamesAgainThoughItHasTheMembersOwnKeysOrAnOldResult` puts such a file in the folder.

**Cost.** None, since the fix of [805](805-sent-is-not-carried-out.md) has the ledger say whether it is finished.

**Tester.** The finder's case, with a real accepted loss, now stops with `duplicates`, the console warns in the same case, and the test fails without the fix. An import of 3,000 members that was killed three times finished with 3,000 accounts, and could be run again. If the file has the members' own keys, a lost import that is drafted again and waits for a signature still opens second accounts ([805](805-sent-is-not-carried-out.md)). A cost that the page leaves out: such an import that survived the loss is refused against its own accounts unless it is given `--namesakes`.
