Status: fixed

Found by: the whole burst with real payments, at ded9d1a5.

# 1040: Slow reads stopped refills

**How it showed.** Once looking up receipts became slow, 57,404 of 200,000 devices got no refill, although the documents said that refills go first.

**Cause.** Refills went first only inside the node. Queries counted towards the load that paces new connections, so a few hundred slow ones made a node let in fifteen callers a second.
Slow look-ups also took every turn in which an order or a hand-in could be checked.

**Fix.** Only commands count as load. [The journal](../refills-first.md) has the rest.

**Tests.** `TestLong_ReadsOfEndlessCostHoldUpNoRefill`, `TestReadsThatNeverEndKeepNoRefillOut` and `TestInARushADeviceGivesUpOnASlowReadAndStaysAway`.
