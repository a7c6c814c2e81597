Status: fixed

Found by: the review of 13a9591.

# 411: A device verifies a time past its grant's expiry, and goes on paying

**How it showed.** A shop whose clock had stood still verified a customer's grant, or an update, that was dated after its own grant's expiry. It went on paying, and called an expired receipt good.

**Cause.** Only the answer to a sync counted as news of the time.

**Fix.** The time of every update, and of every receipt's grant from the present committee, is a floor under both of the device's stopwatches. No setting of the clock lowers it.
A grant is counted from the later of its two dates, the ledger's and the device's, since a block's time may be stale. Shifting the wall clock's own count as well could have ended a grant early once the clock was put right, so we dropped that.

**Tests.** `TestTheTimeOfAnUpdateEndsAnExpiredGrant`, `TestACertifiedTimeInAReceiptEndsAnExpiredGrant`, `TestACertifiedTimeInAReceiptShowsThatAnotherHasExpired`.

**Cost.** A device's record has three more fields. A receipt that is news of the time saves them too.

**Second reader.** With the fix taken out, all three tests failed as stated. By reading, a device whose date was far ahead when it won its grant, and that has no uptime, gets no floor until the ledger reaches that date. It cannot tell that from a stale block, so this belongs to [412](412-wrong-clocks.md).
