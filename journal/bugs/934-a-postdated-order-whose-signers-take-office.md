Status: open

# 934: A postdated order is refused to a single key, and takes effect once its signers are the stewards

**How it showed.** In a test of the ledger, an opening named a handover that was still to come. The clerk and one steward signed it, and got `superseded`. The handover made the clerk a steward, and the same bytes then opened the account.
It takes a drafter who names a block that there has not been, which the project's commands do not, and a signer with a right of its own who signs that.

**Cause.** The stewards' copy is judged afresh after a single key's refusal, and their coming supersedes only orders that name an earlier block. The fix of [932](932-an-old-confirmation-of-the-stewards-own-copy.md) covers a copy that nobody may give, and a sender who has since heard of the handover.

**Not yet tried.** The ledger could remember that an order came before the block that it names, and let that refusal bind the stewards too. By reading, `too_many_orders` and an expiry that is too far ahead would need the same care.

**Test.** `TestTheRefusalOfAPostdatedOrderHoldsThoughItsSignerBecomesASteward`, in `internal/ledger`, is expected to fail.
