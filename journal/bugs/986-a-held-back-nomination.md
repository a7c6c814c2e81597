Status: fixed

Found by: the model that attacked the fix of 902, at 37352486.

# 986: A liar that is left out can still end a recovery with the first order, and stop the committee

**Fixed by [the restart](../restart.md).** The first order names the empty nodes' tickets too, so they vote if it wins. `TestLong_ANodeThatIsLeftOutCannotStopTheCommitteeWithTheFirstOrder` in `internal/node` holds it. The rest of this page describes the recovery that was replaced.

This is what is left of [902](902-a-liar-offers-the-first-order.md).

**How it shows.** Two of seven nodes are put back to snapshots. All get a plain order. A liar gathers the five intact nodes' votes, its own among them, and shows nobody. The stewards accept a loss without it, and the six others are given that order.
Before that ends, the liar shows its nomination, and the first order wins. The restored nodes log `is stale` and sit out, though they were given both orders. The liar falls silent, and nothing is confirmed.
Nothing is lost, since five intact nodes voted for that history, and devices go on paying.

**Cause.** The fix of 902 guards only a node's votes. It takes a complete nomination from any peer, under any order.
And a node forgets its first order when it is given the second with `--restored`, since the first may have come back with the disk.
Since the fix of [944](944-a-submitted-order-begins-its-epoch-twice.md), an empty node that had both orders sits out too, unless five intact nodes had told it that the recovery was under way. The liar need only not answer.

**The way on.** Draft a new order, as [the runbook](../../docs/operations.md#recover-a-stopped-committee) says.

**What was tried.** Giving the restored nodes the first order again, on real nodes. That ended the halt before the fix of 955, and no longer does ([916](916-the-winning-order-comes-too-late.md)).
We then had the second order go on to end the epoch that the first began. This story then ended with all the honest nodes voting, but a stale order could reverse a confirmation, so that was not kept: [985](985-a-submitted-order-stops-an-accepted-loss.md) has the details. These were only weighed:

| Idea | Why not |
|---|---|
| Refuse a nomination under another order | Nodes with different orders could then pick different handovers, and fork. |
| Remember the first order in spite of `--restored` | It may be from an earlier disaster, and have been used. Nor would that help an empty node that never had it. |

**Test.** `TestLong_ANodeThatIsLeftOutCannotStopTheCommitteeWithTheFirstOrder` in `internal/node`, expected to fail. It also takes the way on, which must work.
