Status: fixed

Found by: a model, as second reader of a planted bug that the simulation had missed.

# 255: The simulation could no longer see a confirmed block missing from the disks

**How it showed.** With the planted bug `outcome-before-fsync`, none of 400 seeds failed as `loss`, where 32 of 200 once had. 27 failed in other ways.

**Cause.** The last power cut had come to be 4 to 40 blocks after the last answer that a client saw, so every disk had that block by then. The node was not at fault.

**Fix.** The judge has one more order confirmed just before it cuts the power. That only demands more.

**Tests.** `TestLong_ACommitteeStaysSafeAndComesBackWhateverASeedDoesToIt`, as `lab/sim/planted/run.sh outcome-before-fsync` runs it: seeds 1 to 11 now each fail as `loss`, and pass without the planted bug.

**Cost.** Each seed ends differently.

**What failed on the way.** We first meant to let the planted bug count as caught by a `fork`. The second reader refused that, and found the cause.

**Tester.** ACCEPT: the simulation is at least as strict with this change. It adds one order before the last power cut, and removes or loosens no check, limit, seed or planted bug's verdict; all that comes earlier in a seed is untouched, and the first failure is still the one reported. Archives have no gaps, so a disk that holds the newer block holds every older one, and the order must itself be confirmed in the usual time. At ea04d91a, `outcome-before-fsync` was caught on 11 of seeds 1 to 11, the first as `loss`, and on none with the new line taken out; without the planted bug all 11 pass. The last cut now comes one order after the rebuilt node has caught up, not at once, and the other planted bugs were not run again.
