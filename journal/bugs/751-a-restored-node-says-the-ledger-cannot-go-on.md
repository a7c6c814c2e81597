Status: fixed

Found by: the model that tested the operator's tools, at a0af2978.

# 751: A node that replayed its own archive showed height 0, and logged "the ledger cannot go on"

**How it showed.** After a `restore` in a healthy committee, `status` showed height 0 until the replay was over. If the ledger had ever had a handover, a replay of over five seconds also logged the warning of a lost handover.

**Cause.** The replica is an empty ledger until it has loaded. The monitor showed that ledger's height, and took it for a fetch that had stalled in epoch 0.

**Fix.** The replica tells the monitor how far the replay has got, and whether it is over. The monitor shows that height, and looks for a stalled fetch only afterwards. Nothing that answers clients uses that height.

**Test.** `TestLong_ANodeThatReplaysItsArchiveShowsItsHeightAndDoesNotDespair`, in `internal/node`. Without the fix it fails on both counts.

**Cost.** None.

**Tester.** On seven real nodes, a node was twice restored from a backup of 1,490 blocks with a handover; through replays of five and six seconds, `status` and `tallyline_applied_height` rose, and nothing was logged about a ledger that cannot go on. With the fix taken out, its test fails on the false warning, and the test of a handover that is really lost still passes with the fix. CERTIFIED still shows 0 until the replay is over. No claim on the page was found untrue.
