Status: fixed

Found by: a run of `.ci/run` at ad587433.

# 258: Quick blocks could leave a slower node 30 behind

**How it showed.** `TestLong_ASlowerNodeIsNotLeftBehindByCostlyBlocks` failed: the others were 30 blocks ahead, and it allows 27. Every sync had been confirmed within 2.3 s.

**Cause.** A node paused only when a certificate was a second late, or 64 blocks. In that run blocks came at up to 16 a second, and the slower node needed longer for each, so nothing kept the lead under the test's limit.

**Fix.** While certificates are coming, a node also pauses once it has taken ten more blocks since the one whose certificate it awaits. So the lead is at most 21. The test is as it was.

**Tests.** `TestQuickBlocksDoNotLeaveASlowerNodeFarBehind`, on virtual time.

**Cost.** A node whose certificates take longer than ten blocks now pauses sooner. We did not measure that.

**What failed on the way.** The long test did not fail again without the fix, in three runs on a busy machine, where blocks were slower: its lead was 3 to 14, and with the fix 4 to 7.
