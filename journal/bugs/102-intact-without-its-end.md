Status: fixed

Found by: the review of 13a9591.

# 102: An archive that had lost its end counted as intact

**How it showed.** An operator removed an unreadable newest archive file, as the documents say. With two liars, a recovery that claimed no loss then reversed confirmed blocks.
A flipped bit among the last minute's blocks, with a crash, left the archive "intact" too.

**Cause.** The only sign of lost blocks was a kept certificate above the end of the newest surviving file.

**Fix.** The file `INTACT` holds the highest height that the archive has promised. It is fsynced after the blocks and before the node signs for them. An archive that opens shorter than that is not intact, and `audit` says so.
The height has two slots, written in turn, so that a power cut does not cost the flag. The model of recovery now has nodes lose their ends, and fails if that goes unnoticed.

**Tests.** `TestLong_ARecoveryKeepsAConfirmationAfterTheNewestArchiveFileIsRemoved` in `internal/node`; `TestAnArchiveWithoutItsNewestFileIsNotIntact` in `internal/store`;
`TestWhateverIsCutFromTheEndOfAnArchiveLeavesItNotIntact` and `TestAPowerCutAtAnyStepLeavesAnArchiveIntact` in `internal/store/archive`.

The lab's `torn-tail` cuts the archive's last-written file. That would now always be `INTACT`, so the fault passes over it, and tears what it tore before.

**Cost.** A second fsync for each write of blocks, on the path of every confirmation; not measured. `INTACT` has a new format.

**Not taken.** Naming only the newest file in the flag costs no fsync, but misses a flipped bit or a file that is cut short.

**What failed on the way.** The first test filled a 16 MiB file through the committee. Under the race detector on a busy machine that used up its two minutes, so it now ends the file early instead.

**Second reader.** With the fix taken out, the node's test fails for the stated reason, as do the two that cut the archive. That test is as strict as the first, since it still removes the file that holds the payments. `torn-tail` tears what it did. A kill between the two fsyncs, and during a cut, was checked by reading only.
