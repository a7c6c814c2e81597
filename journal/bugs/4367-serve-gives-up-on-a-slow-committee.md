Status: open

Found by: a review, at e5629717.

# 4367: `serve` never syncs with a committee that takes over 20 s to confirm

**How it showed.** With disks that took 3 s for each fsync, `tallyline sync` succeeded in 24 s each time. `serve` was never refilled, and said that nodes could not be reached while all were confirming.

**Cause.** `KeepUp` gives each step 20 s, and then starts again with a new request, which takes as long. A node may take a minute. The commands, the wallet and the lab each drive a sync with a patience of their own, and a call that timed out is taken for a node that is down.

**What is left to try.** Have one driver in `member` serve them all, with a patience that follows from `tempo.LongestSubmit`. Only raising the 20 s would make the service slower to notice a dead line. No fix has been tried yet.

**Test.** `TestAServiceIsRefilledByACommitteeThatTakesLongToConfirm`, which is expected to fail.
