Status: fixed

Found by: the review of 13a9591.

# 104: The daily backup spoiled a good backup, and reported success

**How it showed.** A node's disk was put back to a snapshot, or a bit flipped in its charter or handovers. The next `backup` succeeded, and the backup then failed its audit.

**Cause.** The charter and the handovers were copied over the backup's own, unchecked.

**Fix.** The charter must verify and be the backup's ledger, and the card must have the node's keys, before anything is written. Handovers are verified, and only ever added: after the archives are found to be one history, and before the blocks that need them.
The command fails if the node has fewer blocks than the backup, has lost its archive's end, or lacks the handovers for its own blocks.

**Tests.** `TestTheDailyBackupNeverSpoilsAGoodBackup` and `TestABackupThatCannotBeBroughtUpToDateSaysSo`, in `cmd/tallyline-node`.

**Cost.** A backup of a node that is still catching up fails until the node has passed the backup.

**Second reader.** With the checks taken out, each case of the first test fails. `e2e`'s `forge` now copies the handovers itself, and demands what it did. The fix made `restore` refuse a usable backup: [bug 160](160-restore-refused.md).
