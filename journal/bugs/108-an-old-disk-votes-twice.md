Status: fixed

Found by: the review of 13a9591.

# 108: a node on an old disk voted twice, though peers in reach held its votes

**How it showed.** A node came back from a snapshot. Two liars and two peers that had been away answered it first, so it voted again at a height that was decided, and the chain forked.

**Cause.** It stopped listening at the first 2f reports.

**Fix.** After 2f reports it waits for every other peer to report, or for a call to it to fail, for up to 2 s and twice the time that a call takes. It also looks for its own vote among those that decided each peer's last block.
If no peer that holds its votes answers in that time, the fork remains possible: that is [bug 140](140-an-old-disk-with-no-witness-in-reach.md).

**Tests.** `TestLong_ANodeOnAnOldDiskHearsEveryPeerInReachBeforeItVotes` and `TestANodeFindsItsOwnVoteAmongThoseThatDecidedAPeersBlock` in `internal/consensus`.

**Cost.** Each start of the engine, a handover's included, takes up to 0.1 s longer if a peer is down, and 2 s longer if one is paused, cut off, or silent on purpose.

**Second reader.** Without the fix the chain forked in the test. By reading, a peer that is still starting fails the call at once and is not waited for, so the advice for bug 140 now says that the peers must be ready.
