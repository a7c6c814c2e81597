Status: fixed

Found by: the model that tested the core, at c0794c05.

# 261: A failed fsync of the index's folder ended the node with a panic

**How it showed.** Under random disk faults, 7 times in about 95 rounds, a node ended with status 2 and a stack trace, where status 1 and the disk's error are promised. Nothing was lost.

**Cause.** Pebble panics if it cannot sync its folder. We caught that only in the caller's goroutine, but the first flush after a restart syncs it in one of Pebble's own.

**Fix.** Pebble is never told. Its file system fails the index with the disk's error, and does not return, as for Pebble's other fatal errors. The `recover` is gone.

**Test.** `TestAFolderThatFailsToSyncInTheBackgroundFailsTheIndexWithNoPanic`, which ends in that panic without the fix.

**Cost.** None.

**What failed on the way.** A first test failed the nth sync of a flush. It raced with a compaction, and never met the panic. The test now fails the sync that follows a new manifest.

**Run again.** The finder's script then ran 68 rounds of disk faults, with no panic.

**Tester.** The finder's script ran 55 rounds of disk faults on seven real nodes with a new seed. No node panicked: 102 stopped with status 1, the rest were killed by the script, and all came back with the same history. Without the fix, the test ends in the very panic that was reported.
