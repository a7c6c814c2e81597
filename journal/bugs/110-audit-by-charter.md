Status: fixed

Found by: the review of 13a9591.

# 110: `audit --charter` called every sound archive damaged

**How it showed.** Once `charter.json.handovers` lay beside the charter, where the runbook puts it, the audit failed.

**Cause.** The audit followed those handovers, and then the folder's own from the first, which were out of turn.

**Fix.** It starts from the charter alone.

**Tests.** `TestAnAuditPassesWithACharterThatHasItsHandovers` and `TestAnAuditPassesByACharterThatHasItsHandovers`, in `e2e`.

**Cost.** None.

**Second reader.** With the fix taken out, both tests fail. The fix let a history pass that the auditor's handovers contradict: [bug 161](161-audit-passes-another-history.md).
