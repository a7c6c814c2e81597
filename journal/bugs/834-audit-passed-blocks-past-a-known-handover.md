Status: fixed

Found by: the model that attacked the fixes of 735, 755 and 806.

# 834: `audit` passed a lost history that ran past a known handover

**How it showed.** A backup of a running node was audited after an accepted loss, with the new handovers beside the charter. It passed, though its block at the handover's height was another: on three ledgers of three.

**Cause.** The fix of [755](755-audit-passes-a-lost-history-at-a-handover.md) compared only blocks that have a certificate, and a running node keeps few.

**Fix.** Every block at such a height is compared.

**Tests.** `TestAuditFailsALostHistoryThatEndsAtAHandover` has a case with no certificate.

**Cost.** None.

**Tester.** The finder's script was run again on four real nodes: the backup of the lost history now fails at the handover's block, and the true one passes. Sixteen backups of running nodes and four stopped nodes' archives, taken across three handovers and a recovery, all passed against the final handovers. With the fix taken out, the test's new case fails because the audit passes.
