Status: fixed

Found by: a second reader of a planted bug that the simulation had missed.

# 255: The simulation could no longer see a confirmed block missing from the disks

**How it showed.** With the planted bug `outcome-before-fsync`, none of 400 seeds failed as `loss`, where 32 of 200 once had. 27 failed in other ways.

**Cause.** The last power cut had come to be 4 to 40 blocks after the last answer that a client saw, so every disk had that block by then. The node was not at fault.

**Fix.** The judge has one more order confirmed just before it cuts the power. That only demands more.

**Tests.** `TestLong_ACommitteeStaysSafeAndComesBackWhateverASeedDoesToIt`, as `lab/sim/planted/run.sh outcome-before-fsync` runs it: seeds 1 to 11 now each fail as `loss`, and pass without the planted bug.

**Cost.** Each seed ends differently.

**What failed on the way.** We first meant to let the planted bug count as caught by a `fork`. The second reader refused that, and found the cause.
