Status: open

Found by: the author of the fix of 779.

# 902: A liar can end a recovery with the first order, after the stewards gave a second

This is what is left of [779](779-an-earlier-order-wins.md).

**How it shows.** The stewards sign a plain order to recover, and then a second that accepts a loss. A liar whom the second does not leave out adds a block with the first order to its archive, and offers that.
The honest nodes vote for it, since it has all their blocks. The liar votes for nothing else, and the second order needs its vote, so it wins. The committee can then stop in two ways:

- An empty or restored node that was never given the first order sits out. If more than two of seven do, nothing is confirmed.
- That handover accepts no loss. If blocks were lost, the first device that syncs with a later confirmation stops every node, with `rolled_back`.

Devices go on paying. Until that device syncs, the committee confirms as if nothing had been lost, and no device is told of a loss.

**Why it is open.** An honest archive can end in just such a block, and a device may hold its certificate. So voters cannot refuse the offer: another handover for that epoch could fork the ledger.
And an empty node cannot tell an order that it was never given from one of an earlier disaster, which is [750](750-a-stale-draft-restarts-a-forgetful-committee.md).

**What could close it.** The second order could name the orders that it replaces. An empty node could then count those as given, and the next epoch could begin by accepting the loss if one of them won.
That changes what is signed, and the stewards would have to name every draft that they had signed. It has not been tried.

**Until then.** Give the first order to the nodes that sit out. After `rolled_back`, draft a new order that accepts the loss, as [the runbook](../../docs/operations.md#if-it-does-not-finish) says, and sign no plain one before it.

**Tests.** `TestLong_ALiarCannotKeepEmptyNodesOutWithTheFirstOrder` and `TestLong_ALiarCannotUndoAnAcceptedLossWithTheFirstOrder` in `internal/node`, both expected to fail.
