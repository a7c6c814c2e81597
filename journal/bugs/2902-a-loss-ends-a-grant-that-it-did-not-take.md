Status: open

Found by: a model that tested the clients.

# 2902: After an accepted loss, a device drops a grant that the ledger still has

**How it shows.** The lost blocks held one of a device's syncs. It then drops its grant and asks for a new one. If the account is paused or suspended, or signal ends between the two requests, it can pay nothing until a refill, and gives no notice. No money is lost, and what it had paid is confirmed. Release 2.0.0 does the same.

**Cause.** `resumeAfterRollback` doubts every grant from before the loss, as a device does every other fact from then.

**Why it is open.** No fix was tried. The ledger names its grant only by the number of a request, and numbers are used again after a rollback. So a device that kept a grant of the same number might pay from credit that the ledger no longer holds, which is worse than a refusal. A safe fix would cut the grant to what the answer shows, and must be tried against the stories of copies and rollbacks.

**Test.** `TestAPausedDeviceKeepsAGrantThatALossDidNotTake`, in `member`, is expected to fail.
