Status: fixed

Found by: a model, as second reader of the fix of 871.

# 930: An acceptance that the invitation's holder gave first passes for the stewards'

**How it showed.** In a test of the ledger, the stewards signed an `accept_invitation`, which shuts out every other device, and the invitation's holder gave the same draft first. The stewards were told that it was done.
Their earlier `add_device`, which a liar had held back, was then carried out. None of the project's commands has the stewards give an acceptance, but the protocol lets them.

**Cause.** Only the stewards' acceptance voids their earlier `add_device`, but the holder's result was remembered as theirs too.

**Fix.** Their copy is judged afresh, as in [871](871-one-stewards-repeat-of-the-dues.md). It gets `superseded`, and the order that they give again voids the earlier one. The ledger and the client now share one list of such actions.

**Test.** `TestTheStewardsAreNotGivenAHoldersAcceptanceForTheirOwn`, in `internal/ledger`. It failed before.

**Cost.** A rule of the ledger changes. No format does.

**Second reader.** Its test fails with the fix taken out. Nothing was found by reading it.
