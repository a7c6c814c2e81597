Status: fixed

Found by: the tester who attacked the fix of 753.

# 734: `restore` was still silent if the backup's newest file was cut short or missing

**How it showed.** A backup of 23 blocks whose file was cut in half was restored with 12, and exit 0. With the file empty or gone, it had none. It showed on three ledgers of three.

**Cause.** The fix of [753](753-restore-dropped-a-damaged-end.md) looked only for a damaged block, and not for certificates of blocks that are gone.

**Fix.** `restore` now fails in the same way for both. Damaged certificates alone do not fail it.

**Tests.** `TestRestoringSaysIfTheBackupHasLostItsEnd`.

**Cost.** None. A backup that has lost its last certificates with its last blocks looks like an older one, and `restore` can only give its height.
