Status: fixed

Found by: a model that [reviewed the change](../review-of-the-old-ledger.md).

# 1720: The audit of a period took damage for the archive's end

**How it showed.** One bit was flipped in the newest file of a backup. `audit --from` said `ok`, and counted only the spends before that block. The audit from block 1 named the damage.

**Cause.** A reader stops at damage in the newest file as at a torn write. Only the whole audit then looked at what followed.

**Fix.** An audit that reaches the archive's end before the period's end inspects it too.

**Tests.** `TestTheAuditOfAPeriodDoesNotTakeDamageForTheArchivesEnd` in `internal/store`.
