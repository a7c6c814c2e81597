Status: fixed

Found by: a model that [reviewed the change](../review-of-the-old-ledger.md).

# 1723: An opening could hold the state of a later block

**How it showed.** The keys of f+1 nodes signed a state from the end of February as January's opening. The audit of February passed, though it skipped nearly all of that month. This is beyond the fault model.

**Cause.** The audit chose an opening by the time in its manifest, and never compared the manifest with the state.

**Fix.** The state must have the manifest's outcome, which the next certificate proves.

**Tests.** `TestAnAuditStartsFromNoFalseOpening` in `internal/store`.
