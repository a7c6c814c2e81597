Status: fixed

Found by: the model that tested the wallet and the console, at a0af2978.

# 766: A device that was lost in an accepted loss went on paying

**How it showed.** A wallet was added after the last snapshot, and the committee recovered from that with `--accept-loss`. Each sync got `unknown_device`, yet the wallet went on paying,
and none of those payments could be confirmed. Its first screen spoke of a forged receipt, and it could not be removed. The command line was alike.

**Cause.** That answer was only returned as an error, and retiring needed a sync that works.

**Fix.** If a loss has been accepted since the device's last answer, the client asks again, and hears only nodes that have first shown a certificate of the newest epoch.
Such a node has all that the recovery kept. If a quorum of them does not know the device, it stops with `stranded`. Liars and nodes that are behind ([616](616-check-blamed-a-node-that-was-behind.md)) can only make it wait.

It keeps its log and its receipts. It makes no more requests, and calls no receipt good, since it can hand none in, and its account's number may be another member's.
Retiring it gives no order, for the same reason. If it keeps receipts, the member must retire it "anyway", as with any that do not settle.
The wallet says that its payments cannot be sent in, and to export them first.

**Tests.** `TestADeviceWhoseEnrolmentWasLostStopsKeepsWhatItHoldsAndCanBeRetired`; `TestLiarsAndNodesThatAreBehindALossCannotStopADevice` holds the other side.

**Cost.** A sync of such a device takes two more round trips to a quorum. Its record has a new reason for stopping, which an older build calls damage.
Until it next syncs, it cannot know, and still pays from its grant: that is part of what a loss costs.

**Tester.** A second tester reran the case on seven real nodes, with the command line and with the wallet in Chromium, in English and Spanish: lost devices stopped and could be removed, including a staff till, one that had never synced, one whose syncs were killed, and one lost in a second loss, while the other devices went on. Each test fails with its part of the fix taken out. The fix brought a new fault (802), which the page does not name as a cost: if the lost order is given again after the device has synced, its payments are never confirmed, though they were before the fix. Such a device calls no receipt good, as the page says, but `receive` exits 0 there, even when the money goes to another member (797); and an older fault showed beside it, in which a till that has not heard of the loss calls the new device's first receipt forged (799).
