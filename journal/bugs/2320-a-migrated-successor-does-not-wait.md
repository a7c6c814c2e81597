Status: open

Found by: a model that worked on the table of sales, which took it for a limit. A model that [read the limits again](../limits-read-again.md) showed it.

# 2320: A lost device and its migrated successor both call one payment good

**How it shows.** A shop replaces its oldest device under release 1.0.0, and then upgrades the successor. Somebody goes on using the old device with no signal. A customer types a payment, and shows its receipt to both. Both call it good, and it is paid once. By reading, both can also refund it.

**Cause.** This is what is left of [435](435-lost-till-still-in-use.md). A successor waits 14 days for the lost device's lease to end. But `hasTurn` in `device/turn.go` exempts a turn that began under 1.0.0, on the ground that the lost device has no lease.
That ground fails if the lost device is upgraded too, which takes no sync. It then keeps to a lease for which nobody waits.

**Design,** which is not built, and needs no new rules. Take `turn.Since > d.inherited` out of `hasTurn`, and `inherited` out of the state. Records of the second release have that part, so it must still be read, and dropped.
The wait then ends 14 days after the successor heard of the loss, so only a shop that upgrades within those days notices. A receipt that 1.0.0 had already called good should stay so, which needs a test.
`TestOnlyASuccessorFromBeforeTheUpgradeNeedNotWaitForItsTurn` demands the exemption, and must demand the wait instead.

Exempting only payments that were granted before the upgrade is not enough, since such a receipt can be shown to both devices afterwards.

**What no fix covers.** A lost device that stays on 1.0.0 calls typed payments good after the 14 days too. Its successor cannot tell that from a device in a river.

**Test.** `TestALostDeviceAndItsMigratedSuccessorDoNotBothCallAReceiptGood` in `device`, which is expected to fail.
