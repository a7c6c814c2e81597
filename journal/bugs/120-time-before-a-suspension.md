Status: fixed

Found by: the review of 13a9591.

# 120: after all machines were suspended, a command was judged by the time before

**How it showed.** With every wall clock moved on 72 hours and no monotonic time elapsed, the next command went into a block dated before the pause.

**Cause.** A node adds elapsed monotonic time to what its peers last told it. Those old readings outvoted its own clock, so the old block seemed fresh.

**Fix.** When its wall clock jumps ahead of the monotonic one by over 10 s, a node forgets its peers' clocks. It is then as after a restart: it trusts its own clock on what is stale, and moves the ledger's time only once it has heard a quorum again, which each prevote brings, and now each new height too.

**What failed on the way.** Forgetting at every jump failed `TestAMinorityOfWrongClocksIsWarnedAndMovesNoBlock`, where a node must remember the clocks of two that have stopped. So it keeps them if f+1 peers had already told the time that it has jumped to.

**Test.** `TestNoCommandIsJudgedByTheTimeBeforeAllMachinesWereSuspended` in `internal/consensus`.

**Cost.** An empty block or two after such a jump, and ten bytes to each peer at each height. A node that has forgotten the clocks of peers that are now down is more exposed to [bug 141](141-four-clocks-against-one.md).

**Second reader.** Without the fix the test failed. By reading, f liars that tell the later time beforehand are too few to make a node keep its old readings.
