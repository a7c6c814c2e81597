Status: fixed

Found by: a model, as second reader of the fix of 971.

# 973: on a slow network, a node that had missed a handover could not mend a block

**How it showed.** In the second reading of [971](971-a-block-is-never-mended-on-a-slow-network.md), by reading. Then a node whose peers took 6 s to give a digest asked about handovers between its tries, and had mended nothing after two minutes. It was not tried with whole nodes.

**Cause.** The two questions that go to all peers shared one count of extra time, which either set back to nothing when it heard enough.
A node that has missed a handover asks about it every second, on links that stay open. So the question about the digest, whose links were new each time, never had more than 5 s.

**Fix.** Each question has its own count.

**Test.** `TestLong_ABlockIsMendedFromSlowPeersThoughTheyAnswerAboutHandoversAtOnce`. It fails without the fix.

**Cost.** None, and no format changed.

**Second reader.** The test fails with one count for both questions, and passes under the race detector. Reading found nothing more.
