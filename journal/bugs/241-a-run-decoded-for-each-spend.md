Status: fixed

Found by: a model, as second reader of the fix of 203.

# 241: one query takes a core for 16 s

**How it showed.** A second reader of [203](203-forgetting-runs.md) gave a device 256 runs of one spend, and then one of 1,500 with long references. Looking up 8,000 of those spends took 39 s, and 16 s again, on an overloaded machine.
A liar has no allowance, so by reading it could have kept a node's whole queue at such work. Honest payees of a device that syncs often would have paid for it too.

**Cause.** The first fix of 203 kept only 256 runs of a device in the cache. Any other was read and decoded again for each spend that a query named.

**Fix.** That limit is gone. A device's runs are kept in one slice for each 1,500 entries of its log, so adding or forgetting one moves at most 1,500 others. The same lookup took 13 ms, and 9 ms again.

**Test.** `TestAQueryReadsAnAccountsOwnLongRunOnceHoweverManyRunsItsDeviceHas`, since the cache was [removed](../index-by-payee.md). The test of 203 passes unchanged.

**Cost.** Finding a run that is not its device's latest may take a second look in a map.

**Second reader.** The test failed with a limit of 256 runs put back. By reading, a spend number near the largest finds no run, and no wrong one.
