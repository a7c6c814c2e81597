Status: fixed

Found by: a tester, at e5629717.

# 4193: A proposal that can never be carried out shows as waiting

**How it showed.** A proposal was superseded by an order from outside the inbox, or by a refusal under its reference. It showed as `waiting`, proposing the same again returned it, and approving it failed. The outside check of orders met this with the seed 5400703.

**Cause.** The programs worked out from the inbox's notes which orders were superseded, with a partial copy of the rules ([3007](3007-a-superseded-proposal-asks-for-signatures.md)).

**Fix.** The query `verdicts` has the ledger judge each undecided order, with the functions that judge it in a block. The copy is deleted. See [the design](../asking-the-ledger-about-orders.md).

**Tests.** `TestAProposalShowsAsRefusedWhateverHasVoidedIt`, `TestAVerdictIsAsOfItsHeightOrElseStale` and `TestEveryPageOfALongInboxHasItsVerdicts`.

**Cost.** Reading an inbox that has undecided orders takes one more query for each 128 KiB of them. Nodes of an earlier release cannot answer it, so until they are upgraded a void proposal shows as waiting until it is approved.
