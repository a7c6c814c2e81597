Status: fixed

Found by: a model that tested imports.

# 3002: A list of balances came twice while one copy stalled

**How it showed.** Two stewards imported one list, sorted differently and under two references. One laptop stalled just after its check, and went on once the other import was done. 4,000 members got 8,000 accounts, each with its balance.

**Cause.** A list was compared with earlier ones only by its drafter and its signers. The ledger took it however long ago that was.

**Fix.** From version 4, a list cannot begin if the ledger has taken another since the block that its order names. The command takes that block before it compares the lists. If it is then told `superseded`, it drafts the import again and compares it again, so other books still come, and a copy does not. A signer refuses further books while another list is unfinished, since only a whole list can be compared.

| Option | Outcome |
|---|---|
| Take only one list, ever | A second cooperative could not bring its books. |
| Put the number of lists that the ledger has taken in the order | It needs a new kind of order and a new answer, and would not bind orders that were signed before the change of rules. It was not built. |
| Use the block that every order names, which says the same | This was chosen. It changes no format. |

The comparison of whole lists ([2820](2820-a-new-reference-brought-balances-again.md)) stays. The rule only keeps that comparison fresh, and without it an edited copy would come under a new reference.

**What stays.** Before version 4, the command compares again just before it sends. A stall after that can still bring a list twice.

**Tests.** `TestAListIsRefusedIfAnotherHasComeSinceItWasChecked` in `internal/ledger`, and `TestOfTwoListsThatWereCheckedAtOnceOnlyOtherBooksComeToo` in `e2e`.
