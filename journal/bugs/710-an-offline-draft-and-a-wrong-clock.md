Status: fixed

Found by: the model that wrote the fix of 343.

# 710: A draft with no network can fall on a number that is given again before its date

This is what is left of [343](343-the-same-recovery-made-twice.md). No fix exists while stewards can draft with no network.

**How it shows.** In a test of the ledger. Ada's account is opened, and the stewards draft an order for it on a machine with no network, whose clock is an hour ahead. Every node goes back to an older disk.
Within that hour Bo's account gets Ada's number, and her order replaces his recovery key.

It takes all of these: the draft is made with no network, all the nodes go back, no loss is accepted that the draft did not know of, and the block that gives the number again is dated no later than the draft.
A block with commands is at most about a minute behind honest nodes' clocks, whatever liars do. So the drafter's clock was ahead, or the nodes' are behind, or it all happened within that minute.

**Why such a draft cannot be made safe.** All that goes into such a draft is the charter, its handovers, the action as it was typed, the machine's clock and chance. Take two histories.

1. Ada has number 2, and a steward drafts for number 2 when the machine says noon. The nodes go back, and give Bo number 2 in a block dated before noon.
2. Ada never joined. The nodes make those same blocks, and a steward drafts for number 2, meaning Bo, when the machine says noon.

The machine had the same inputs, so it writes the same draft, but for its random nonce. The nodes have the same blocks and disks. So whatever they do with the draft in one history, they do in the other, whoever submits it and however.
To refuse it in the first is to refuse every draft with no network for an account that is newer than the machine's last handover, which before the first handover is every account.
The only other way is for the steward to carry something about the account from the ledger to the machine. That is drafting with a network, which needs no key, and has no such flaw: the file can still be signed offline.

**Fix.** The command line drafts an order that names a member's number only with a network. Under version 2 of the rules, the ledger also voids an older program's offline draft if it names a number that is newer than its handover. Signing still needs no network.

**Test.** `TestADraftWithNoNetworkIsVoidForANumberThatWasGivenAgainThoughItsClockWasAhead`.

**Second reader.** The argument holds for what a drafter types now, and the bound of a minute agrees with the code that judges a block's age. A steward could also type the member's name, with no network. That would narrow the bug and not end it, since namesakes and a member's own devices would still be confused. It was not built.
Every signer of such a draft is now shown its date ([810](810-a-signer-is-not-shown-the-roll.md)), and so can notice a clock that was ahead.
