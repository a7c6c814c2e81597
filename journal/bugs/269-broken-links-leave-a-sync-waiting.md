Status: fixed

Found by: the model that tested the operator's tools, at 820dc5dc.

# 269: With broken links and a node down, a sync could wait 15 to 30 s

It costs time, and no wrong answer. It needs so many broken links that no five running nodes all reach each other.

**How it shows.** Three pairs of nodes cannot reach each other, and the seventh node is stopped. All six say `ready`, but on a quiet ledger 7 syncs of 10 took about 15 s, against 0.2 s before.
With two nodes down, one broken link is enough: syncs then took up to 30 s, and some timed out. It was not tried under load.
`status` said "1 to spare" before the seventh stopped. Since [268](268-status-with-several-broken-links.md) it says 0.

**Cause.** An idle node begins a block only once it knows that five nodes hold a bundle (`available`, in `internal/consensus/mempool`). Bundles come only from their maker, and word of who holds one only from the holder.
Here five do hold it, but each of them except the maker is cut off from one of the others, and counts four. So only the maker begins. Unless it is its turn to propose, the others wait for the heartbeat.
After 15 s the node tells the device to try elsewhere, which seems to be what ends the wait sooner.

**What was tried.** With `available` content with four holders, the test passed three times of three, in under 2 s. That confirms the cause, and was not kept. With two liars among the four, only two honest nodes would hold a proposed bundle,
and the rules for fetching and relaying count on three. These were only weighed:

| Idea | Why not |
|---|---|
| Begin a block for fewer holders, and propose as now | A bundle whose maker died while sending it would call for empty blocks without end. |
| Pass on bundles, or word of who holds them | It is a new message between nodes, which liars could use too. |

**Fix.** The first idea, with the maker's own step as the call. A node begins a height if it holds a waiting bundle whose maker says that it has begun, or if f+1 peers do. A maker that has died says no more, so it calls for no more blocks,
and a liar could already call for one with an empty bundle. What may be proposed is unchanged, and there is no new message. Up to six empty blocks pass before the maker's turn.

We first took the maker's vote for no block as the call, and the test failed. That vote comes only after a whole timeout and spoils the round, so the timeouts grew to 6 s.

**Tests.** `TestLong_ACommandWaitsForNoHeartbeatThoughThreePairsAreApart` in `internal/consensus`, and `TestAHeightBeginsOnceTheMakerOfAWaitingBundleHasBegunIt` in its `mempool`.
