Status: fixed

Found by: a model that [reviewed the change](../review-of-the-old-ledger.md).

# 1722: Two liars could turn a node to a snapshot in its own gap

**How it showed.** A node was killed after it had skipped to a snapshot, and before that became its checkpoint. Two liars then offered only the one before, while two honest peers were busy. The node fetched it, lacked its block, and exited. By the code, it would prefer the same snapshot at each start, until its peers dropped that.

**Cause.** An offer had only to be above the ledger's height, which was 0.

**Fix.** It must be above every gap too, and one that was begun below a gap is not preferred.

**Tests.** `TestLiarsCannotTurnANodeToASnapshotThatLiesInItsGap` in `internal/node/rejoin`.
