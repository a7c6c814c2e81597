Status: fixed

Found by: a model that [reviewed the change](../review-of-the-old-ledger.md).

# 1724: A refusal blamed the other archives, which were all whole

**How it showed.** A change of rules was refused while one node fetched its history, with "too few of the others have a whole archive". All six had one.

**Cause.** New rules and a smaller committee need every node, but the words were those for any other change.

**Fix.** The refusal says that this change needs more whole archives than there are.

**Tests.** `TestNewRulesNeedEveryNode` in `internal/node/membership`.
