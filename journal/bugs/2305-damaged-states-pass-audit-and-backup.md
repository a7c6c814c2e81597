Status: fixed

Found by: a model that tested the operator's tools.

# 2305: An audit passed damaged signatures, and a backup kept a damaged checkpoint

**How it showed.** `audit` passed an opening with a flipped bit in its signatures. `backup` reported success and left a damaged older checkpoint, so the backup failed its audit.

**Cause.** The audit compared only an opening's state. The backup read only the checkpoint that it copied, and only the openings that its source still had.

**Fix.** The audit verifies each opening's signatures, unless they are of a committee later than the archive. The backup removes a damaged older checkpoint, and a damaged opening that its source cannot replace. Neither is needed to restore or to audit.

**Cost.** An audit hashes each opening once more, and a backup reads one more checkpoint.

**Tests.** `TestAnAuditNamesADamagedStateOfABackupAndTheNextBackupLeavesNone` in `internal/store`.
