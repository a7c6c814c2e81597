Status: fixed

Found by: a model that tested the operator's tools.

# 2300: A copy of a damaged mirror or backup was short, and called a success

**How it showed.** With one flipped bit in the source's newest volume, `backup --no-key` copied 16 of 32 blocks and exited 0.

**Cause.** Every reader took the first bad record of the newest volume for a torn write, as in [bug 1720](1720-a-period-audit-took-damage-for-the-end.md). Only `restore` and `audit` looked again.

**Fix.** There is now [one decision on where an archive ends](../where-an-archive-ends.md). The copy meets the damaged block as it would in any other volume, and fails. What it has copied by then is a sound, shorter archive.

**Cost.** See that page.

**Tests.** `TestADamagedBackupIsNeitherCopiedShortNorCutByARefusalAndIsMended` in `cmd/tallyline-node`. `TestAFlippedBitInTheLastBlockIsNoTornWrite` and `TestAClosedArchiveThatIsCutAtAnyLengthSaysSo` in `internal/store/archive`.
