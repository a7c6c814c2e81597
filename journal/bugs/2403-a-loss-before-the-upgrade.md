Status: fixed

Found by: a model that worked on [the two copies of the table](../two-copies-of-the-table.md).

# 2403: receipts of 1.0.0 stayed confirmed after an accepted loss

**How it showed.** A till with no room for its upgrade heard of an accepted loss, and was upgraded after a restart. It went on calling its old receipts confirmed, and did not hand them in again.

**Cause.** The upgrade stamped them with the newest epoch in the log, which by then was after the loss.

**Fix.** It uses the epoch of the log's first record, since 1.0.0 began a new log at each loss.

**Cost.** None.

**Test.** `TestALossThatIsHeardOfBeforeTheUpgradePutsTheOldReceiptsInDoubt`, in `member`.
