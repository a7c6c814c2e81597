Status: fixed

Found by: a model that tested the fix of bug 2301.

# 2307: A backup of release 2 lost the sound blocks after a zeroed sector

**How it showed.** The sector lay above the backup's last certificate. `backup` from a shorter node exited 0, and cut the copy from 20 blocks to 17.

**Cause.** Such a backup has no `END`, so the zeros passed for a torn write, and the blocks after them were not counted.

**Fix.** With neither a flag nor `END`, [nothing counts as torn](../where-an-archive-ends.md).

**Cost.** A true hole that a power cut left in such an archive must be mended from peers.

**Test.** `TestABackupOfRelease2KeepsTheBlocksAfterAZeroedSector` in `internal/store/archive`.
