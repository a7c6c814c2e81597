Status: fixed

Found by: the model that tested the wallet and the console, at a0af2978.

# 763: an import that had waited for a signature gave every member a second account

**How it showed.** `account import` was told that it lacked a signature. While its file was being signed, the same members were admitted another way. Run again as told, it exited 0, and each had two accounts and two credit limits. It showed in two runs of two.

**Cause.** The check for duplicates was left out once the import had a plan, so that it would not find its own accounts. But the first run saves the plan, even if it opens nothing.

**Fix.** Every later run checks the names of each order that has not been carried out. At first it knew one that has by an account with its name and recovery key. That had gaps, [768](768-a-lost-import-was-run-again-unchecked.md) and [769](769-members-own-keys-hid-duplicates.md), so since [805](805-sent-is-not-carried-out.md) it asks the ledger.

**Tests.** `TestAnImportThatWaitedForASignatureChecksItsNamesAgain`.

**Cost.** A run that resumes makes about two more reads for each order. An import that needs `--namesakes` needs it until it is finished.
It left `order submit` unchecked, and `order approve` of a proposal that opens one account, until [853](853-some-ways-to-finish-an-import-checked-no-names.md).

**Tester.** On seven real nodes the finder's script now stops with `duplicates`, and an import of 3,000 that was killed three times resumed with no false warning and no second account. Its test fails without the fix, for the stated reason.
Two other ways still gave second accounts: an import that finished and was then lost in an accepted loss (bug 768), and a file with the members' own recovery keys (bug 769). So "every later run checks the names of each order that has not been carried out" was untrue.
