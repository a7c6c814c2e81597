Status: fixed

Found by: a model that tested the clients.

# 2902: After an accepted loss, a device drops a grant that the ledger still has

**How it showed.** The lost blocks held one of a device's syncs. It then drops its grant and asks for a new one. If the account is paused or suspended, or signal ends between the two requests, it can pay nothing until a refill, and gives no notice. No money is lost, and what it had paid is confirmed. Release 2.0.0 does the same.

**Cause.** `resumeAfterRollback` doubts every grant from before the loss, as a device does every other fact from then.

**Fix.** The answer that shows the loss becomes the device's newest, so it pays from just what the ledger still holds, less all that it has paid since that tip. What it had given back stays given back. That grant is older than any request that the device remembers, so it counts from the ledger's date, and never ends later than the one that was lost.

**Test.** `TestAPausedDeviceKeepsAGrantThatALossDidNotTake`, in `member`.
