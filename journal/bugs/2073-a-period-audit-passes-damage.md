Status: fixed

Found by: a model that tested the operator's tools.

# 2073: an audit of a period passed a copy with a damaged block in that period

This is the same fault as [1720](1720-a-period-audit-took-damage-for-the-end.md), whose page has the cause and the fix. The tester's script fails on d2daf9ed and passes on 18af7f7b.

**Test.** `TestTheAuditOfAPeriodDoesNotTakeDamageForTheArchivesEnd`, in `internal/store`.
