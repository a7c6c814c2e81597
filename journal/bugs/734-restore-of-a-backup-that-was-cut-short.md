Status: fixed

Found by: the model that attacked the fix of 753.

# 734: `restore` was still silent if the backup's newest file was cut short or missing

**How it showed.** A backup of 23 blocks whose file was cut in half was restored with 12, and exit 0. With the file empty or gone, it had none. It showed on three ledgers of three.

**Cause.** The fix of [753](753-restore-dropped-a-damaged-end.md) looked only for a damaged block, and not for certificates of blocks that are gone.

**Fix.** `restore` now fails in the same way for both. Damaged certificates alone do not fail it.

**Tests.** `TestRestoringSaysIfTheBackupHasLostItsEnd`.

**Cost.** None. A backup that has lost its last certificates too is [807](807-small-things-that-fixes-left.md).

**Tester.** The finder's three cases now fail the restore with a clear message, and the test fails without the fix. Fifty backups of a node under load, about half of them after a backup that was given only some milliseconds before a kill, all restored whole, as did one with a damaged certificate. With the blocks cut and the certificates missing or empty, as an interrupted copy can leave them, `restore` is still silent (807a). The page says that such a backup looks like an older one, which is untrue in these cases: `audit` refuses both it and the result.
