Status: fixed

Found by: a model that tested the operator's tools.

# 2701: A first backup that failed before any block restored with status 0

**How it showed.** A first backup was killed, or met a full disk or damaged handovers, before it had copied a block. `restore` from that folder said that it had the archive up to block 0, and exited with 0. That came of 14 of 39 failed first backups.

**Cause.** The fix of [2481](2481-an-unfinished-copy-passed-its-audit.md) marked a copy as unfinished only after its empty archive had been made and checked.

**Fix.** The mark is written before there is an archive, and a folder with no archive cannot be restored. It costs nothing.

**Test.** `TestABackupThatFailedBeforeItsFirstBlockDoesNotRestore`, in `cmd/tallyline-node`.
