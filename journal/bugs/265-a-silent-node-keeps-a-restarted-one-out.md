Status: fixed

Found by: the model that tested the core, at 820dc5dc.

# 265: While one node was silent, a restarted one never rejoined a busy committee

**How it showed.** One of seven nodes was paused, and another restarted, at 38 blocks a second. That one stayed `catching_up` for as long as the load lasted, and logged `fallen behind` every 2.7 s. Nothing was lost, but no node was left to spare.

**Cause.** A new session waits 2 s for a silent peer before it takes any block. By then the committee was over 32 blocks ahead, so the node went back to the archives, and its next session waited afresh.

**Fix.** A session has 10 s to join, and 10 s more to draw level, before it can be called behind. What it waits for before it votes is unchanged.

**Tests.** `TestANewSessionOutlastsItsWaitForASilentPeer` fails without the fix. `TestLong_ARestartedNodeRejoinsABusyCommitteeWhileAnotherIsSilent` has the story on seven real nodes.
With the fix, the finder's script had the node ready in 3 to 6 s, three times of three.

**Cost.** A node that is cut off just as its session begins may go to the archives up to 20 s later.

**What failed on the way.** The test on real nodes first passed without the fix, since a busy machine made too few blocks. It now draws the wait out to 5 s. Without the fix it then failed in one run of two, so it does not guard this alone.

**Tester.** At 773c85dc and fb436362, on seven real nodes making 40 blocks a second, a node restarted beside a paused peer was ready in 3 to 4 s, 3 times of 3 (and within 5 s with an empty or an old disk, 8 of 8, at a lower rate). The finder's other trigger is only partly fixed: a restarted node 150 or 200 ms from the rest draws level within 11 s, but at 300 or 400 ms it never did, because it fetches the bundles of only five blocks at a time. The fix also lets that node answer `/readyz` with 200 while it is about 300 blocks behind, and if two others fail then, the first sync takes 10 to 12 s where it took 6 to 9. Both tests failed with the fix taken out (the long one was run once), and no older test changed.
What the tester found is [266](266-a-far-node-never-rejoins.md) and [267](267-ready-while-far-behind.md).
