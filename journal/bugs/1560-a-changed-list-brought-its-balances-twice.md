Status: fixed

Found by: [the review of what businesses use](../review-of-business.md).

# 1560: a changed list brought its balances twice

**How it showed.** Import a list with no `member_no`, sort it otherwise, and import it again with `--namesakes`. Every member then had two accounts, each with the balance.

**Fix.** The ledger no longer guesses from the rows whether a list is new. It takes one list under each reference, and only its first needs none. [Moving in](../moving-in.md#one-list-under-each-reference) has the options.

**Test.** `TestBalancesComeOnceUnderEachReferenceWhateverTheListSays` in `internal/ledger`, and `TestAListWithNoOldNumbersBringsItsBalancesOnce` in `e2e`.
