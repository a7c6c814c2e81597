Status: fixed

Found by: the outside check `rebuilt`, with seed 5400701, on a crowded machine.

# 4021: Short segments used up the budget that a very long log's end needs

**How it showed.** A device with 171,000 unsynced payments and no fault got `over_budget` from `sync`, although up to 300,000 are promised to be confirmed at once. Nothing was lost, and the error said to try again in ten minutes. No release had this.

**Cause.** The budget for long logs pays only for full segments, and takes over when an eighth of the device's own is left, which is for the log's end. Since [steps follow the line](../thin-lines.md), a device sends short segments when answers are slow. It went on doing so until its own budget refused one, so nothing was left for the end.

**Fix.** Once a sync has handed over 1.5 MiB, it sends only full segments.

**What is left.** A device does not know how much of its budget earlier syncs have used. So if a log of over 2 MiB goes in several broken syncs on a poor line, its last part can still wait for the budget, which by arithmetic is up to a quarter of an hour. Letting short segments use the budget for long logs would end that, but needs a new rule.

**Test.** `TestAVeryLongLogIsConfirmedToItsEndOnALineThatAsksForShortSteps`, in `client`.
