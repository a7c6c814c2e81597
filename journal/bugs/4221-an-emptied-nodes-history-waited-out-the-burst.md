Status: fixed

Found by: a tester, at e5629717.

# 4221: An emptied node's history waited for the burst to end, and for long afterwards

**How it showed.** A node was emptied halfway through the whole burst. It had the history that syncs need only after 6.6 minutes, and still lacked older history when the lab checked it, two minutes after the load had ended. The outside check `rebuilt` had also failed once on a loaded machine, with seed 5400702.

**Cause.** It waited for three things, none of which was a full line or a full processor.

1. In a rush, each step of a few megabytes was followed by a rest of 20 s.
2. History is paced to a third of the best speed that the node has seen. That speed was from when every node was busiest, and a paced reply can never show a better one. So the pace stayed at its least, 2 MB/s.
3. The skipped blocks waited until all the excerpts had come. After a burst those are four to five times the size of the blocks.

**Fix.** In a rush the node rests only for as long as its last step took. The second, fourth, eighth and so on of its fetches come at full speed, to gauge the line again. If the node lacks no more than a grant's lifetime, the blocks and the excerpts come side by side, with half of the pace each. [Catching up under load](../catching-up-under-load.md) has what each gave.

**Cost.** A rebuilding node and its peers work on history for half of a rush, where they worked for a tenth. A fetch at full speed can delay that node's votes, for 2.5 s on a line of 50 Mbit/s, and a thousand fetches have nine such. A node whose ledger is younger than a grant's lifetime may take up to twice as long to get its recent history.

**What is left.** On an old ledger the excerpts of a whole burst must still come before the node serves every sync, and by arithmetic they are over 2 GB.

**Tests.** `TestRecentHistoryWaitsForPeersSlowsInARushAndStopsAtAGrantsLifetime`, which demanded the rest of 20 s and now demands half of the time, and `TestOldBlocksWaitForTheExcerptsOnlyIfTheyGoBackFurther`, in `internal/node/rejoin`. `TestHistoryFindsThatTheLineIsWiderThanItFirstSeemed`, in `internal/node/catchup`.
