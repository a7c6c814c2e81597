Status: fixed

Found by: the review of 13a9591.

# 113: with five nodes up, one clock that was behind the ledger let no command in

**How it showed.** Five nodes came back from an outage of five minutes, one with a clock ten minutes slow. They decided 140 blocks, all empty.

**Cause.** Votes were dated by the slowest of a quorum's clocks, and a block's age was judged by the third slowest, so every block was stale.

**Fix.** One clock that is over 10 s behind the ledger's own time is passed over. Such a clock is wrong, unless five were fast before, so it still takes five wrong clocks to move a right ledger ahead.
A slow clock that is not behind the ledger cannot be told from a right one: that is [bug 141](141-four-clocks-against-one.md).

**What failed on the way.** Always passing over the slowest clock would let four fast ones move the time for good, so it was not taken.

**Tests.** `TestLong_OneSlowClockAmongFiveNodesHoldsUpNoCommand`, which now checks the block's time too, and allows 35 blocks where the review allowed 140, and `TestFourFastClocksAmongFiveNodesMoveNoBlock`, in `internal/consensus`.

**Cost.** A ledger that is already ahead can be moved further by four clocks that are further ahead still.

**Second reader.** Without the fix the test failed. Allowing 35 blocks is stricter than 140. Under load, the mirror test ran out of patience at 13 of its 15 blocks, so these tests now wait for one block at a time. By reading, liars alone cannot have a clock passed over.

**A third reader,** of that change to the tests. It loosened their timing, from a minute in all to a minute for each block. The command must again be sequenced within one minute in all. The mirror test keeps the longer wait: it demands a block's time, which is checked as before, and no longer that 15 blocks come in a minute.
