Status: earlier release

Found by: a model that tested the fix of bug 2300.

# 2482: An older release's backup that is cut between two blocks restores short

**How it shows.** A backup that 2.0.0 had made was cut exactly at the end of block 15 of 16, above its last certificate. `restore` copied 15 blocks, and exited with 0.

**Why there is no fix.** Releases 1 and 2 wrote down no height for a backup. The cut folder is, byte for byte, the backup that they would have made one block earlier. That one must restore with status 0, so this one does too.

A cut within a block, or below the last certificate, is noticed, so at most about a minute is at stake. The restored node fetches those blocks from any peer or mirror that has them.
Once a newer build has backed up into the folder, it has [the file `END`](../where-an-archive-ends.md), and every cut is noticed.

**Test.** `TestABackupOfRelease2ThatIsCutBetweenBlocksSaysSo` in `internal/store/archive`, which is expected to fail.

**Read again** by a model that had not seen the argument, beside the backup code of release 2.0.0. It holds: that release keeps no certificate or checkpoint above the blocks that it copied, and no index.
It does not cover a backup that ends above its last certificate being called uncertain, but that would say the same of sound backups.
