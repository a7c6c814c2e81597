Status: fixed

Found by: a model that worked on the table of sales, which took it for a limit. A model that [read the limits again](../limits-read-again.md) showed it.

# 2320: A lost device and its migrated successor both call one payment good

**How it showed.** A shop replaces its oldest device under release 1.0.0, and then upgrades the successor. Somebody goes on using the old device with no signal. A customer types a payment, and shows its receipt to both. Both call it good, and it is paid once. By reading, both can also refund it.

**Cause.** This is what is left of [435](435-lost-till-still-in-use.md). A successor waits 14 days for the lost device's lease to end. But `hasTurn` in `device/turn.go` exempted a turn that began under 1.0.0, on the ground that the lost device has no lease.
That ground fails if the lost device is upgraded too, which takes no sync. It then keeps to a lease for which nobody waits.

**Fix.** Every successor waits. The wait ends 14 days after the successor heard of the loss. A receipt that 1.0.0 had called good stays so, since the upgrade copies its findings.
Exempting only payments that were granted before the upgrade would not be enough, since such a receipt can be shown to both devices afterwards.

A lost device that stays on 1.0.0 has that release's bug 435, and no later build can change what it says.

**Cost.** A shop that upgrades within those 14 days has typed payments pending until it syncs.

**Tests.** `TestALostDeviceAndItsMigratedSuccessorDoNotBothCallAReceiptGood` and `TestASuccessorWaitsForItsTurnEvenIfThatBeganBeforeTheUpgrade`, in `device`. The first used to fail for the wrong reason: its devices were `Light`, and so took no turns at all.
