Status: fixed

Found by: a model that tested the operator's tools, by reading.

# 755: `audit` passed a lost history that ended at a handover

**How it showed.** After an accepted loss, the auditor's handovers ended an epoch at some height. An archive of the history that was given up passed, if its last certificate was at just that height,
or was that of its own, earlier handover.

**Cause.** [Bug 161](161-audit-passes-another-history.md)'s fix refuses a certificate from past the end of its epoch. Nothing compared the archive's block with the handover's.

**Fix.** A certified block that is at the height of a known handover, or is a handover itself, must be that handover's block.

**Test.** `TestAuditFailsALostHistoryThatEndsAtAHandover`, in `internal/store`.

**Cost.** None. A lost history that ends lower down cannot be told from an early backup, and passes: the runbook says that an audit cannot show that a copy is the whole history.

**Tester.** The test fails without the fix, as stated, and on real programs the true history passed `audit` after each of five accepted losses. A lost history that has a later certificate, or its own list of handovers, was refused; one whose last certificate is at exactly the handover's height was not made on real programs. But a backup of a running node, whose last blocks have no certificate, still passes as `ok` though it runs past the known handover, on three ledgers of three (bug 834). The page names only a lost history that ends lower down as one that passes.
