Status: fixed

Found by: the model that wrote the attempt at [916](916-the-winning-order-comes-too-late.md). It was first filed as the second way of [943](943-a-used-order-accepts-a-second-loss.md).

# 944: A submitted order could begin its epoch twice, with no loss accepted

**How it showed.** A plain order to recover was submitted, and its epoch confirmed payments. Later no node in reach knew of that handover, but f+1 offered its block.
Nodes that had lost their data and their `used-orders/` were given that order, and a stale one that accepted a loss. The runbook's way on from [985](985-a-submitted-order-stops-an-accepted-loss.md) had those steps.
The first order won again, and the committee confirmed without those payments. No device was told of a loss.

**Cause.** The empty nodes were [in time](955-a-used-order-on-a-rebuilt-machine.md) by the word of the nodes that the second order named, whether or not those were intact. That shows only that the stewards gave up whatever came later.
But it counted for any order that they had been given, even one whose handover gives up nothing.

**Fix.** The order that wins now sets the standard. For a handover that accepts no loss, a node that is not intact must have heard from 2f+1 intact nodes, under whichever order it then had.
If fewer were intact, the file that says that it was in time says so, and counts only for a handover that accepts a loss. The change only ever keeps a node from voting.
The runbook no longer has the operators give the earlier order again.

**Tests.** All are in `internal/node`. `TestLong_ASubmittedOrderDoesNotBeginItsEpochTwice` and `TestLong_ASubmittedOrderThatComesLastDoesNotBeginItsEpochTwice` fail without the fix.
`TestLong_AnEmptyNodeThatHeardFromIntactOnesVotesThoughThePlainOrderWins` holds what must still work, and `TestLong_OldDisksWaitForTheLossToBeAcceptedAgainOnceASubmittedOrderHasWon` takes the runbook's new way on.

**Cost.** Availability, in two halts that were open already. No message has changed.

- On the way on from 985, empty and restored nodes now sit out once the submitted order has won, unless five nodes were intact. So the committee may confirm nothing until the stewards accept the loss again, which the runbook already had them do at once.
  That undoes the remedy of [917](917-the-remedy-of-902-halts.md), whose steps were those of this fork.
- If a plain order wins after a second was given, an empty node that had both sits out, unless five intact nodes had answered it. Five others then vote, so it takes a liar or another fault to stop the committee: see [986](986-a-held-back-nomination.md).

**What is left.** An order that itself accepts a loss can still be carried out twice: [943](943-a-used-order-accepts-a-second-loss.md).

**Tester.** At 773c85dc, two of its tests failed with the fix taken out, and seven kinds of recovery on seven real nodes each ended with the right balance. The runbook's way on from 985 ended with the right balance in every run that reached its last step, and empty nodes that got the order before their first start sat out until the loss was accepted again. But an empty node that had been running before it got the order voted at once under the submitted order, in both runs, and the committee confirmed without a confirmed payment and with no loss accepted. The cause is older than this fix: what a node sat out in one chain counted as a true record in the next, which also let five empty nodes fork the ledger with no order at all.
What the tester found is [945](945-empty-nodes-vouch-for-each-other.md).
