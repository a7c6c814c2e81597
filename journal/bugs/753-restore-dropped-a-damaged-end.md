Status: fixed

Found by: the model that tested the operator's tools, at a0af2978.

# 753: `restore` dropped a backup's damaged end in silence, and `audit` blamed a running node

**How it showed.** With one bit flipped in a backup's newest file, `restore` exited 0 with 6, 13 or 19 of its 24 blocks, four times of four. And on a copy that the auditor could only read, `audit` failed with `in_use`, and said to stop the node.

**Cause.** The archive's reader takes damage in its newest file for a torn write, and a backup has no mark of its true end. Any failure to lock a store was called `in_use`.

**Fix.** `restore` copies the blocks before the damage, and then fails, saying how many the new folder has and how to go on. A lock that cannot be made is `unwritable`, and the message says to use a copy that can be written to. `audit` still needs that.

**Tests.** `TestRestoringSaysIfTheBackupIsDamagedBeforeItsEnd` and `TestAnAuditThatCannotMakeItsLockDoesNotBlameARunningNodeOrTheArchive`.

**Cost.** `restore` reads the backup's newest file and its certificates once more.

**Tester.** Both fixes were taken out, and each test failed for the stated reason. With the real programs, `restore` now fails on a flipped bit, a zeroed end or a damaged header in a backup's newest file, and `audit` of a read-only copy says `unwritable`. But if that file is cut short, empty or missing, `restore` still exits 0 with fewer blocks, though the backup's own certificates show the loss (bug 734).
