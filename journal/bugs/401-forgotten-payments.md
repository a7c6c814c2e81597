Status: fixed

Found by: the review of 13a9591.

# 401: A device forgot its own payments, and paid a request or a refund again

**How it showed.** After 100 later payments and a sync that read no news, as in a rush, a device offered to refund a sale that it had refunded, and paid a request that it had paid.

**Cause.** A sync trimmed the log whether or not the history had the entries yet.

**Fix.** The history notes how far it has the device's own entries with no gap before them, and the log keeps all after that. Each search of the history returns that mark, and the payment compares it with the log under the lock.
So if the history is lost or damaged later, the device refuses with `history_lacks` what it may have paid: any refund, and a request that is no newer than the last dropped entry. `pay --fetch` now reads the news too.

**Tests.** `TestADeviceRemembersItsOwnRefundAfterASyncThatBringsNoNews`, `TestADeviceRefusesARequestThatItHasPaidAfterASyncThatBringsNoNews`,
`TestADeviceWhoseHistoryIsLostPaysNothingThatItMayHavePaid`, `TestADeviceThatPaysWithFetchDoesNotRefundTwice`.

**Cost.** The log is not trimmed until a sync reads the news, nor while the history has a gap. A device whose history was deleted cannot refund until it has fetched all of it again.
`device.Config.History` is now an interface, and the stored statement has two more fields.

**On the way.** The first form trimmed only at the next sync. `TestTheRunbookGoesOnFromSnapshotsAndDevicesHandOverWhatWasLost` then failed, since its device was no longer stranded. The log is now trimmed as soon as the history has it, and that test is unchanged.

**Second reader.** Without the fix, its three tests in `client` fail as stated. A sync beside a payment could have an honest device refuse a new bill, which is [462](462-a-sync-stops-a-payment.md). By reading, `history_lacks` otherwise needs a lost history or an accepted loss, and then stops only refunds and requests that are dated no later than an entry that the log has dropped; a typed payment is never stopped.
