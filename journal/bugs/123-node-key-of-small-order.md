Status: fixed

Found by: the review of 13a9591.

# 123: A committee may seat a key of small order

**How it showed.** `Committee.Check` accepted the identity point as a node's key. TLS lets anybody sign for such a key, and no vote can be signed for it.

**Cause.** Only the zero key and repeated keys were refused.

**Fix.** A node's key must be a point of the curve, canonically encoded, and not of small order.

**Tests.** `TestACommitteeHasNoNodeWhoseKeyHasSmallOrder`.

**Cost.** A point is decoded for each node whenever a committee is checked.

**Second reader.** Without the check, its test failed. It is stricter than the review's.
