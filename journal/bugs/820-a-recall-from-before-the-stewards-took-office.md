Status: fixed

Found by: a model, as second reader of the fix of 672.

# 820: New stewards believe a refusal from before they took office, and the order then takes effect

**How it showed.** In a test of the ledger, a member drafted an order that named a block still to come, and it was refused as `superseded`. A liar had that refusal recalled. After a change of stewards, the new ones signed the same order.
Their client accepted the old recall as its answer, and the ledger carried their copy out. It takes a member, a liar, and stewards who sign that member's draft.

**Cause.** The fix of [672](672-a-crowd-in-the-line-hides-a-lost-answer.md) judges the signatures by the bylaws of the confirmation's epoch, where these fell short. A change of stewards supersedes only the orders that name an earlier block.

**Fix.** A recall that is not the stewards' is believed only from the block that the order names, or a later one. A node makes no other. The one rule of [934](934-a-postdated-order-whose-signers-take-office.md) has since taken its place.

**Test.** `TestNewStewardsDoNotBelieveARefusalFromBeforeTheBlockThatTheirOrderNames`, in `internal/ledger`. `TestARecallGetsTheAnswerThatItsOrderWould` now gives its confirmations an outcome, and demands the same.

**Cost.** One more rule for clients. A single key's order that names a block which has not come, as it may after a loss, can get `busy` when it is sent again during a flood.

**Second reader.** Without the rule its test fails, and so does the new `TestNoRecallThatALiarHasKeptMisleadsASender`, in which a liar keeps every recall through random orders, handovers, accepted losses and sweeps.
With it, 1,000 such histories had no believed refusal of an order that then took effect; none of them rolls blocks back. A success could still mislead: [870](870-new-stewards-take-a-members-success-for-their-own.md). [871](871-one-stewards-repeat-of-the-dues.md) was found on the way.
