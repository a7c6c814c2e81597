Status: fixed

Found by: the model that attacked the fix of 945, at f3f5a542. The cause is older than that fix.

# 946: An empty node vouches for old disks, and a stale balance is signed

**How it shows.** Two nodes are off while 7.00 is confirmed. Two others then go back to snapshots, and are started with no order to recover. A fifth is emptied, and the last two stay off. `export` answers 0.00.
Nothing is confirmed, so there is no fork. Three disks are lost, so the committee may stop, but it must not answer wrongly.

**Cause.** The empty node joins on the word of the four old ones. It is then the fourth report that each of those needs, though it has forgotten the payment. A third snapshot in its place does the same, which is [140](140-an-old-disk-with-no-witness-in-reach.md).

**What was tried.** A node that had lost its votes gave no report until it had voted again. This bug's test then passed, and so did 300 seeds of the simulation.
But intact nodes could then not join beside nodes that sat out. `TestLong_ANodeThatLostItsVotesSitsOutTheHeightInFlight` failed, and so did the stories of [956](956-a-change-wins-a-recovery.md) and [986](986-a-held-back-nomination.md), where the intact nodes no longer voted. That was not kept.
A tester who attacked that version found that a node with a damaged block log vouches for the snapshots in the same way, in both of two runs, and that the attempt did not cover it.

**Fix.** A node answers and co-signs no query until two blocks have been certified above the highest that it knew of when it joined. That takes a quorum that votes, which old and empty disks do not make.
One block would not do, since votes that were saved on the old disks can decide it. A starting node calls for those blocks, so an idle committee does not wait for its heartbeat.

**Cost.** Two or three empty blocks at each start and handover. A committee that cannot decide a block answers no query after a restart.

**Test.** `TestLong_AnEmptyNodeDoesNotVouchForOldDisks` in `internal/node`.
