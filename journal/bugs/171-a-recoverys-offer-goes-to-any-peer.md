Status: fixed

Found by: a model, as second reader of the fix of 117.

# 171: a recovery's offer went to any peer

**How it showed.** During a recovery, a peer with no seat, such as a node that had been removed, was given the block that a node offered. That block has payments if it is a handover that was already decided.

**Cause.** The fix of [bug 117](117-a-removed-node-reads-new-blocks.md) covered the archive, and an offer is served from elsewhere.

**Fix.** Offers go only to the committee that is recovering. No other node asks for them.

**Test.** `TestLong_APeerWithNoSeatIsOfferedNoBlockInARecovery` in `internal/node`.

**Cost.** None known.

**Second reader.** The test failed with the fix taken out. Reading found nothing more.
