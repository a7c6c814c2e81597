Status: fixed

Found by: a model that tested the core.

# 2627: A limit of 0 leaves 0.01 on a device

After `account limit 0`, the device of an account with no balance kept 0.01 however often it synced, and could pay it.

**Cause.** The policy gives each device a target of at least one unit, so that rounding leaves none with nothing. The advice to give back followed that target even with no credit.

**Fix.** Under version 3 of the rules, a device keeps that unit only if the limit backs it. It costs nothing.

**Test.** "A device keeps nothing of an account that has no credit left", in `internal/ledger/testdata/leavers.txt`.
