Status: fixed

Found by: the review of 13a9591.

# 103: The index, checkpoints and certificates outlived blocks that were cut from the archive

**How it showed.** A flipped bit cut an archive back, and a recovery put other blocks at those heights. The node's statements then had payments that do not exist, and lacked others. Or it panicked, or never started.

**Cause.** What lay above the archive's end was passed over, on the belief that the same blocks would come again. Once the archive had grown past it, it was used.

**Fix.** Opening a store removes the certificates and checkpoints above the archive's end, and the index if that is ahead, before any block is appended. `restore` removes any index and checkpoints from the folder that it fills.

**Tests.** `TestLong_AStatementHasNoLinesOfBlocksThatARecoveryGaveUp` in `internal/node`. In `internal/store`: `TestACheckpointOfBlocksThatWereCutOffIsNeverLoaded`, `TestTheIndexForgetsBlocksThatWereCutOff` and `TestCertificatesOfBlocksThatWereCutOffAreNeverServed`.

**Cost.** A node whose index is ahead replays from block 1. A crash can cause that too, if it comes just after the index has flushed blocks that the archive had not yet fsynced.

**Second reader.** With the fix taken out, all four tests fail. A kill during the dropping, and `restore` into a used folder, were checked by reading, and hold.
