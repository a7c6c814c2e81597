Status: fixed

Found by: a model that [reviewed the change](../review-of-the-old-ledger.md).

# 1725: Damaged archives counted as whole

**How it showed.** The first file was deleted from three archives of four, which left too few peers to mend them. The nodes logged the damage, and yet `status` said "4 of 4 archives are whole".

**Cause.** Only a gap or a lost end counted against an archive.

**Fix.** A node reports damage from when it finds it until it has mended it. `status` names that node, and does not count its archive.
A change of committee still counts it, since damage that nobody can mend would otherwise block every change for good.

**Tests.** `TestAnArchiveCountsAsDamagedUntilItIsMended` in `internal/store`, and the case "two have damage" in `cmd/tallyline-node/judge_test.go`.
