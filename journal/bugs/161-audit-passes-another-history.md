Status: fixed

Found by: a model, as second reader of the fix of 110.

# 161: `audit --charter` passed a history that the auditor's handovers contradict

**How it showed.** The auditor's `charter.json.handovers` had one handover, and the folder another, as after a rollback or a forgery with a former committee's keys. The audit said `ok`.

**Cause.** [Bug 110](110-audit-by-charter.md)'s fix threw the auditor's handovers away.

**Fix.** The two must agree as far as both go, and the archive is judged by the longer. So a certificate from past the end of its epoch fails too.

**Test.** `TestAnAuditFailsIfTheAuditorsHandoversAreOfAnotherHistory`, in `cmd/tallyline-node`.

**Cost.** To audit a history that was given up, use a charter with no handovers beside it.

**Second reader.** The test failed with the fix taken out. Reading found nothing more.
