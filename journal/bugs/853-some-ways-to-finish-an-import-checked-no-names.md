Status: fixed

Found by: a model that read the changes to the documents.

# 853: some ways to finish an import checked no names

**How it showed.** cli.md promised that an import stops if a name has an account, and that `order approve` checks again. The fix of [763](763-an-import-that-waited-was-not-checked-again.md) wrote two exceptions into it.
A member who was admitted while an import waited got a second account from `order submit`, or from `order approve` if the import had one member. `order propose` did not check either, nor did `order approve` of a proposal that had all its signatures.

**Cause.** Each command had its own conditions, or no check.

**Fix.** All three call one check, for every order that opens accounts, with the rule of [805](805-sent-is-not-carried-out.md). The console's review has lost its exception for one account too.

**Tests.** `TestNoWayOfFinishingAnImportSkipsTheCheckOfItsNames`. Tests that submitted an opening with no key now give one.

**Cost.** Only a steward may read names, so `order submit` of an opening needs `--key`, or `--namesakes` to go unchecked.
An import of one member cannot be told from a drafted `account open`, so a true namesake who is opened by a proposal or a file needs `--namesakes` too.
The check is the command's and not the ledger's: an account that is opened between the check and the order is not seen.

**Tester.** On seven real nodes, `order approve`, `order propose` and `order submit` each stopped an import whose member had been admitted meanwhile, also under another spelling, and a file that had been carried out gave its first answer again after a closing and a handover. The test fails without the fix. The edited tests were not wrong, but called a command that now needs a key: each only gained `--key` or `--namesakes`, and none demands less.
The console checks only when it draws the page, so one that was left open gave a member a second account in three tries of three ([857](857-the-console-signed-an-import-unchecked.md)). So did two approvals at the same moment, as the cost says, and the clerk's finishing of a steward's import, as the guide says.
