Status: fixed

Found by: a tester, at e5629717.

# 4133: A busy account's pledges were refused

**How it showed.** A firm paid 1,040 links in 68 s. Every further pledge got `over_budget`, and two other devices then both paid one bill. A device that had used half of its budget was refused in the same way.

**Cause.** The bound of 1,024 rows counted the pledges that had ended in the last two minutes. Pledges shared a budget with the syncs that confirm them, which left room for about 1,700 bills.

**Fix.** From version 5, too many ended rows are folded into one height, which makes an old read stale and refuses nothing. An account has a budget for pledges, of some 30,000 at once and 40,000 a day. [The design](../version-5.md#pledges) says what is still bounded.

**Tests.** `TestABusyAccountsPledgesAreAllTakenAndAnOldReadIsStillStale`, `TestADeviceThatHasManyOpenPledgesHoldsUpNoOther` and `TestLong_AFloodOfPledgesIsBoundedAndLeavesTheOtherDevicesTheirs`.

**Cost.** A hostile account can add 8 MiB more to the archives at once, and then 125 bytes a second. It can keep about 7,200 rows, where it could keep 1,024.
