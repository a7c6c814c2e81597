Status: fixed

Found by: the model that wrote the fix of 779.

# 902: A liar could end a recovery with the first order, after the stewards gave a second

This was what was left of [779](779-an-earlier-order-wins.md).

**How it showed.** The stewards signed a plain order to recover, and then a second that accepted a loss. A liar whom the second did not leave out added a block with the first order to its archive, and offered that.
It voted for nothing else, and the second order needed its vote, so it won. Empty nodes that had never had the first order then sat out.
Worse, that handover accepted no loss. The committee confirmed as if nothing had been lost, and no device was told, until one with a later confirmation stopped every node.

**Cause.** Nodes voted for any sound history that had all their blocks, whatever order it ended in. They could not simply refuse: an order can be submitted to a working committee, so an honest archive can end in such a block, and a device may hold its certificate.

**Fix.** A node whose order accepts a loss votes for a history that ends in another order to recover only once f+1 peers offer it. So liars alone cannot get it a vote.
An honest peer that is late with the second order also offers the first. But the order needs every node that it names, and the last of them to get it finds only liars making that offer.

A refusal cannot fork the ledger. An honest node whose archive ends in such a block votes for no other handover, and none can win without it, unless the stewards leave it out and so give up its blocks.

The idea that this page had was not built. With the second order naming the first, the next epoch would still have had to begin with a second handover, to accept the loss.

**Tests.** `TestLong_ALiarCannotKeepEmptyNodesOutWithTheFirstOrder` and `TestLong_ALiarCannotUndoAnAcceptedLossWithTheFirstOrder` in `internal/node` fail without the fix.
Each was given one step: if the liar's offer is passed over, the stewards leave it out, as they must any liar that withholds its vote. What they require is the same.
`TestLong_AnOrderThatWasDecidedWinsOnceItsArchiveHasBeenCopied` holds the honest case. The model accepts no loss, so it does not cover this.

**Cost.** Availability. The nodes that an order names must all end up with that same order. And if a submitted order was decided, no certificate of it survives, and only one or two archives have its block, the recovery waits.
That is open as [985](985-a-submitted-order-stops-an-accepted-loss.md). [The runbook](../../docs/operations.md#recover-a-stopped-committee) has a way on that loses nothing (see [917](917-the-remedy-of-902-halts.md) and [944](944-a-submitted-order-begins-its-epoch-twice.md)). The loss must then be accepted again. No format changed.

**What is left.** A liar could do the same with a change of committee: [948](948-a-liar-offers-a-change.md). It still can with a first order that already has its votes: [986](986-a-held-back-nomination.md).

**Tester.** A tester who wrote none of it ran 53 recoveries on seven real nodes, with two or three different orders, snapshots, kills, pauses and cut links: none forked or lost a payment, and the one that did not end had five nodes and a cut link, which also stops a working committee. The recorded cost is real: with a submitted order in only two archives the recovery waits, where it used to end, and the runbook's way on works ([985](985-a-submitted-order-stops-an-accepted-loss.md)); and a node that is left out can still make a plain first order win with a nomination that it held back, which stopped the committee until a new order (986, 987). Both tests fail without the fix, and when the offer is logged as passed over but still gets the vote. Their new step is justified, since the old tests wanted a recovery to end while a liar that the order names withholds its vote, which was never promised and which they time out on with the fix; every assertion is kept, but they no longer show that the recovery ends without the stewards.
