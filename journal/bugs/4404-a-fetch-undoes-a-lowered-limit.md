Status: fixed

Found by: a tester, at 0442c302.

# 4404: Under version 4 of the rules, a fetch undid a lowered limit

**How it showed.** A phone that had been cut to 42.50 fetched 850.00, which was just its escrow. It reached -850.00 on a limit of 50.00.

**Cause.** The device took an allowance that equalled its fetch as proof that the ledger had added free credit. But the ledger may only have renewed an escrow of that size.

**Fix.** Before version 5, a fetch passes over advice only if the device knew, when it asked, that its escrow was less than the fetch. Otherwise it obeys, gives the rest back and fetches again.

**Test.** `TestAFetchOfJustTheEscrowDoesNotUndoALoweredLimit`, in `client`. The test of properties now also fetches exactly the escrow, but none of its 500 seeds shows this bug.

**Cost.** Before version 5, a fetch that follows an unanswered request may take a second round.
