Status: fixed

Found by: reading the code, while adding the salt to queries. No release had it.

# 3680: New nodes took a witness that old nodes cannot read

**How it would show.** During an upgrade, after an accepted loss, a member's own program could show a witness whose query has `corrected_after`. Upgraded nodes sign such an update under any version of the rules. They found the order valid, and nodes of release 3.0.0 found it invalid, so the two would have disagreed about a block.

**Cause.** A witness holds a query, so every new field of a query is also a new field of an order. Nothing tied this one to version 4.

**Fix.** Below version 4, a witness is invalid if its query has `corrected_after` or a salt.

**Tests.** `TestAWitnessWithANewFieldInItsQueryCountsOnlyFromVersion4`, in `protocol`.
