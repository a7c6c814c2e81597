Status: fixed

Found by: the tester of the core, at 820dc5dc.

# 265: While one node was silent, a restarted one never rejoined a busy committee

**How it showed.** One of seven nodes was paused, and another restarted, at 38 blocks a second. That one stayed `catching_up` for as long as the load lasted, and logged `fallen behind` every 2.7 s. Nothing was lost, but no node was left to spare.

**Cause.** A new session waits 2 s for a silent peer before it takes any block. By then the committee was over 32 blocks ahead, so the node went back to the archives, and its next session waited afresh.

**Fix.** A session has 10 s to join, and 10 s more to draw level, before it can be called behind. What it waits for before it votes is unchanged.

**Tests.** `TestANewSessionOutlastsItsWaitForASilentPeer` fails without the fix. `TestLong_ARestartedNodeRejoinsABusyCommitteeWhileAnotherIsSilent` has the story on seven real nodes.
With the fix, the finder's script had the node ready in 3 to 6 s, three times of three.

**Cost.** A node that is cut off just as its session begins may go to the archives up to 20 s later.

**What failed on the way.** The test on real nodes first passed without the fix, since a busy machine made too few blocks. It now draws the wait out to 5 s. Without the fix it then failed in one run of two, so it does not guard this alone.
