Status: fixed

Found by: the model that attacked the fixes of 768 and 769.

# 805: an import that had been sent, and had done nothing, still passed for carried out

**How it showed.** An import with members' own keys was killed just before its order left, or was lost in an accepted loss. The same members were admitted by a longer list, and the import, run again, gave each a second account. Each way showed in two runs of two.
And an import that had been carried out by `order submit` was warned of its own accounts.

**Cause.** The fix of [769](769-members-own-keys-hid-duplicates.md) still guessed, from the accounts' keys and a note in the plan, at what only the ledger knows.

**Fix.** Both guesses are gone. If all the names of an order have accounts, the command asks the ledger. It sends the same action in an order that has long expired, which can do nothing, and which gets `repeated` if that action was done.

**Tests.** `TestOnlyTheLedgerSaysWhetherAnImportOfMembersOwnKeysWasCarriedOut`. The tester's script, with its wait for the note taken out, is now right in all four of its stories.

**Cost.** A run that resumes sends one more order for each that is done. This ends the costs that 768 and 769 had.

**Tester.** On real programs, all four of the finder's stories came out right, with the kill made once the plan was saved. An import of 2,500 members was run again six times, by a single steward, the clerk and a steward appointed later: each took about a second, opened nothing, and wrote the same accounts.csv. Two folders with the same members and own keys opened them once. The test fails without the fix, at the wrong warning, which comes before its check for a second account.
