Status: fixed

Found by: a reader of the changes to the documents.

# 853: some ways to finish an import checked no names

**How it showed.** cli.md promised that an import stops if a name has an account, and that `order approve` checks again. The fix of [763](763-an-import-that-waited-was-not-checked-again.md) wrote two exceptions into it.
A member who was admitted while an import waited got a second account from `order submit`, or from `order approve` if the import had one member. `order propose` did not check either, nor did `order approve` of a proposal that had all its signatures.

**Cause.** Each command had its own conditions, or no check.

**Fix.** All three call one check, for every order that opens accounts, with the rule of [805](805-sent-is-not-carried-out.md). The console's review has lost its exception for one account too.

**Tests.** `TestNoWayOfFinishingAnImportSkipsTheCheckOfItsNames`. Tests that submitted an opening with no key now give one.

**Cost.** Only a steward may read names, so `order submit` of an opening needs `--key`, or `--namesakes` to go unchecked.
An import of one member cannot be told from a drafted `account open`, so a true namesake who is opened by a proposal or a file needs `--namesakes` too.
The check is the command's and not the ledger's: an account that is opened between the check and the order is not seen.
