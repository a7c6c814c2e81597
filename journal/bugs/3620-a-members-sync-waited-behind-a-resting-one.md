Status: fixed

Found by: a model, in a run of the browser tests on three crowded cores.

# 3620: A member's sync could wait behind a routine one that rested

**How it showed.** `TestLong_AClosedWalletSyncsWhenSignalReturnsUnlessItIsLocked` waited 90 s for a sync to fail with no signal. With every dropped call delayed by 300 ms, it also failed on a build from before parcels.

**Cause.** There were two. The test made a routine sync, which rests when calls fail slowly, as in bug 2702. With that mended it still failed: the wallet told a sync to hurry only once, at the moment when the member began to wait. That missed a routine sync which had not begun its calls, or was still queued.

**Fix.** The wallet repeats that every second, for as long as a job waits. The test's step makes the sync that a member asks for, and its assertions and limits are the same. With the same delay, it passes.

**Test.** That test shows the fault only if calls are dropped slowly, which it does not arrange by itself.
