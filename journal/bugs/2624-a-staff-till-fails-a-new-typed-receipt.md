Status: fixed

Found by: a model that tested the clients.

# 2624: `receive` on a till for staff fails for a new typed receipt

A shop had the owner's phone, and then a receive-only till. A customer who had synced before the till did typed a payment, and showed its receipt at once. `receive` exited with 1, where release 2.0.0 exited with 0 and `wrong_till`.

**Cause.** The fix of [2203](2203-a-staff-till-reads-incoming-wages.md) treated any typed receipt that the owner could have refunded as old, on every till for staff.

**Fix.** Only the till that the receipt belongs to does that. Any other doubts it already, as perhaps taken elsewhere, and still fails it if it is over ten minutes old.

**Cost.** Such a till cannot tell that a typed payment of the last ten minutes was refunded, so it gives that the same doubt as a new one. A till for staff that is the oldest device cannot tell either, and fails both, since nothing else would warn a script there.

**Test.** `TestAStaffTillWithoutTheTurnLeavesANewTypedReceiptToTheSeller`.
