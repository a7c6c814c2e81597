Status: fixed

Found by: the model that tested the core, at 820dc5dc, and again by the model that attacked the fix of 265, at fb436362.

# 266: A node that was 300 ms from the rest never rejoined a busy committee

**How it showed.** At 40 blocks a second, a node that was 300 ms away kept up until it was restarted. After that it never drew level, and logged `fallen behind` every 13 s. Nothing was lost, but the committee had one node fewer.

**Cause.** It missed the bundles of the hundred or more blocks that were made while it joined. It fetched those only for blocks in its block log, and the engine runs at most five ahead of the node.
So it took five blocks in two round trips, while the others made 24.

**Fix.** A peer's report has up to 64 blocks. Their votes are now all checked before the first enters the log, and a fetch for the next five blocks also asks for the bundles of those that follow.
It names at most 512 of them, and none once it holds more than would fill one block. Delivery waits only for the five. The engine runs no further ahead than before, and no message has changed.

**Tests**, in `internal/consensus` and below it.

- `TestLong_AFarNodeGetsBlocksFasterThanABusyCommitteeMakesThem` counts round trips, not time. For 120 blocks it took 48 without the fix, and 3 with it.
- `TestOnlyTheNextBlocksThatAreProvedDecidedAreExpected`
- `TestLaterBlocksAreFetchedOnlyUntilTheyWouldFillABlock`
- `TestALiarCannotHoldBackANeededBundleByGivingLaterOnes`

With the finder's script, the restarted node was level in about 9 s at 300 ms (three runs, one at 600 syncs a second), 11 s at 400 ms and 20 s at 600 ms (one each), in its first session. Without the fix it was never ready in 25 s.

**Cost.** A node that is catching up may write a block's worth of bundles (8 MiB), and the replies then on their way, sooner than it would have. They are all of decided blocks. It copies them if the log begins a new file first.
It holds one report's blocks decoded, where it held one block. On a thin line the later bundles share the line with the needed ones.

A liar that answers first can keep a needed bundle waiting by giving later ones. That lasts a few round trips, in which honest peers give the rest. With two such liars among seven, 100 blocks took 4.6 s, against 18.6 s before the fix (one run each).

**Limit.** A node still gains at most 64 blocks for each report, which takes a round trip, and up to two more for the bundles. Much beyond 600 ms it may need a quieter committee to draw level. That was not tried.

**What failed on the way.** The finder showed that raising `MaxUndelivered` to 64 cures it too. That was not kept, since it also lets the engine run that far ahead of the node.

**Tester.** A tester tried the fix at abe422c3 on seven real nodes at about 40 blocks a second: a restarted node was ready in its first session, after about 9 s at 300 ms, 12 s at 400 ms and 18 s at 600 ms, and the new test fails with the fix taken out. Six handovers made as the far node caught up or just after, and the loss of two other nodes then, left the books and audits right, and its memory peaked at 440 MiB with large blocks, in a case that took about as much without the fix. On a 50 Mbit/s line at 300 ms it rejoined under 13 Mbit/s of commands, where the old code failed under 8. Under 22 Mbit/s it kept up until restarted and then did not rejoin in 76 s, as before the fix; on a wider line it did.
