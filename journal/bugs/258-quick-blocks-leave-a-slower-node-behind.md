Status: fixed

Found by: a run of `.ci/run` at ad587433.

# 258: Quick blocks could leave a slower node 30 behind

**How it showed.** `TestLong_ASlowerNodeIsNotLeftBehindByCostlyBlocks` failed: the others were 30 blocks ahead, and it allows 27. Every sync had been confirmed within 2.3 s.

**Cause.** A node paused only when a certificate was a second late, or 64 blocks. In that run blocks came at up to 16 a second, and the slower node needed longer for each, so nothing kept the lead under the test's limit.

**Fix.** While certificates are coming, a node also pauses once it has taken ten more blocks since the one whose certificate it awaits. So the lead is at most 21, while certificates come at least once a second. The test is as it was.

**Tests.** `TestQuickBlocksDoNotLeaveASlowerNodeFarBehind`, on virtual time.

**Cost.** A node whose certificates take longer than ten blocks now pauses sooner. With an archive whose fsync took 800 ms, the median sync took 1.9 s against 1.4 s, in one run of each.

**What failed on the way.** The long test did not fail again without the fix, in three runs on a busy machine, where blocks were slower: its lead was 3 to 14, and with the fix 4 to 7.

**Tester.** A tester ran seven real nodes under a light load, with and without the fix, on a very busy machine: two silent nodes, links of 50 to 300 ms, fsyncs of 30 ms to 3 s, restarts, and nodes catching up from old or empty disks; the fix stalled none of them, and catching up took about 9 to 10 s with either build when both ran side by side. With only the archive's fsync slowed, so that the new pause is reached, the lead stayed at 12 blocks or fewer (18 without the fix) and the median sync took up to a third longer (1.9 s against 1.4 s, at 800 ms an fsync), in one run of each. With two nodes dead and every fsync of a needed node taking 600 ms, both builds confirmed nothing for at least 18 s; the fixed one, watched for longer, then went on at 6 to 8 s a sync. Without the fix, its test fails for the stated reason, and no existing test was changed; "at most 21" holds only while certificates come at least once a second, and costly blocks and the full burst were not tried.
