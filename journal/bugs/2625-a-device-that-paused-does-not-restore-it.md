Status: fixed

Found by: a model that tested the operator's tools.

# 2625: A device that made or saw a pause or a report does not restore it after a loss

The lost blocks had `account pause --device`, or `device add --replace`, or a report of a lost device that `balance` had then shown. The device restored none of them, so the thief won credit.
Nor did it restore a second pause, if it had not synced between the two.

**Cause.** Only a sync kept a witness, and those commands make none. And the witness of the first pause looked the same as that of the second, so the device kept the older, which the ledger knew to be out of date.

**Fix.** The command line reads the account after each order that it gives on a device, as it did after an enrolment. Whenever such a read shows other safeguards, the device fetches a witness. Each view of a pause replaces the witness. The wallet already synced after each order.

**Cost.** One or two more queries for those commands, and a write for each sync of a paused account. If signal ends between an order and that read, the device has no witness until it syncs.
A device that saw a pause but not its end cannot tell after a loss what ended it, and warns that the account is no longer paused.

**Tests.** `TestADeviceRestoresWhatItHasOnlyReadBetweenSyncs` and `TestADeviceRestoresASecondPauseThoughItNeverSawTheFirstEnd`.
