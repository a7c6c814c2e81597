Status: fixed

Found by: a model that tested the operator's tools.

# 2304: After a backup met a full disk, restoring from it always failed

**How it showed.** A good backup was made again, and the disk filled in mid-write. `audit` passed it, but `restore` called a block damaged.

**Cause.** Nothing told a backup that ends in an unfinished write from one that was cut short, and the two commands guessed differently.

**Fix.** The file `END` says how long the archive should be, and both commands go by [one decision on where an archive ends](../where-an-archive-ends.md).

**Cost.** See that page.

**Tests.** `TestABackupWhoseNextRunStoppedInMidWriteCanBeRestored` in `cmd/tallyline-node`, and `TestATornWriteIsNoDamage` in `internal/store/archive`.
