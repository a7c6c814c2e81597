Status: fixed

Found by: the model that attacked the fix of 912, at 37352486.

# 988: An empty node that is late for a recovery cannot stand in for one that goes down

**Fixed by [the restart](../restart.md).** A late node finds its ticket in the handover's block, and votes at once. One that the order left out, or that was restarted before it saw the order, sits out as any empty node does, and signing again brings it in. `TestLong_NodesThatAreLateForARecoveryStandInForThoseThatGoDown` in `internal/node` holds it. The rest of this page describes the recovery that was replaced.

This is the price of the fix of [955](955-a-used-order-on-a-rebuilt-machine.md). It is a halt, with no loss and no wrong answer.

**How it shows.** An empty or restored node that has not heard, before a recovery ends, that it is under way sits out a few blocks. If two others go down before those are made, nothing is confirmed until one returns, or the stewards order again.
The node may have had the order late. Or it had it first, but one of its links was broken, and a plain recovery was over before it had asked through another peer. That showed in 3 of 3 runs with the operators within 0.1 s of each other, and in none of 9 with 0.2 s or more.

**What was tried.** Before 955's fix such a node voted at once, and three of them could fork the ledger. `TestLong_AUsedOrderLetsNoRebuiltNodeVoteThoughItsPeersSayTheyAreIntact` shows a node that sees just the same, and must not vote. So we keep that fix.
Asking through other peers sooner would only narrow the second case.

**What to do.** Give the order to the empty and restored nodes first, and wait a few seconds. Take no node down until `status` shows all voting.

**Test.** `TestLong_AnEmptyNodeThatIsLateStandsInForOneThatIsDown` in `internal/node`, expected to fail. It has the story of the test that 955's fix replaced.
