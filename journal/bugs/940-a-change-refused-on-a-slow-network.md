Status: fixed

Found by: the model that fixed [972](972-a-network-slower-than-the-limits.md), by reading. Another then showed it.

# 940: a change of committee was refused where a message took 1.7 s

**How it showed.** Seven honest nodes on virtual time were ordered to replace one. With every message 1.7 or 2 s late, all 16 runs ended in `node_not_ready`, though every needed node was running and fit. Promise N6 says that a change finishes.

**Cause.** A probe had 10 s for three round trips. Gathering clearances had 15 s, and takes six on new links: three for the call, and three for the peer's own probe. So a first gathering failed from 1.25 s.

**Fix.** Both limits grow in proportion once a round trip takes over 2 s. So does that of the check before a recovery hands over. The round trip is the last handshake with the slowest of the 2f nearest peers.
The limits were not simply raised, because a refusal must reach the steward, whose first calls end after 16 s, even while liars are silent. While the honest nodes are in reach, liars cannot lengthen that measure beyond an honest node's. Who must be fit is unchanged.

**Tests.** `TestAChangeOfCommitteeIsClearedOnASlowNetwork` has real links on virtual time, and two silent nodes. It fails without the fix at each of 1.3, 1.7, 3 and 4.5 s. It also demands that a mistyped address is still refused.
`TestLiarsWhoShakeHandsSlowlyDoNotPutOffTheRefusalOfAChange` holds what the limits protect. The tests of [650](650-a-restart-holds-up-a-change-of-committee.md) now pass in a round trip of 0.1 s, and demand what they did.

**Runs.** A throwaway harness on the simulation ran whole nodes from four seeds, each with none and with two nodes down. Every change finished, and the new committee confirmed a block.

| Every message late by | 1.7 s | 2 s | 2.6 s | 3 s | 4 s | 4.5 s |
|---|---|---|---|---|---|---|
| The slowest of eight changes | 173 s | 185 s | 226 s | 353 s | 429 s | 439 s |

**What failed on the way.** With this fix alone, the new committee never began at 3 s, which is worse than a refusal. That was [941](941-no-node-starts-voting-on-a-slow-network.md).

**Cost.** On such a network a refusal takes up to 7.5 round trips, and the steward needs a `--timeout` of minutes. No format changed.

**What remains.** The limits do not grow for a few slow nodes among quick ones. That is left in 972.

**Tester.** The fix was taken out, and its test failed at all four delays. Seven real nodes replaced one of their number with every message 2 s late through a proxy (128 s), and with every packet 3 s and 4.5 s late on real TCP (232 s and 448 s), once each and with no node down. Nodes say `no_quorum` for minutes on the two slower networks while the change goes on. The only change to existing tests is the new argument for the round trip; liars were not tried on real nodes.
