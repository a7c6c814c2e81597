Status: fixed

Found by: a model that tested the clients.

# 2406: after a moment of full disk, a bill's old webhook came last

**How it showed.** The disk was full just as the shop took `bill.confirmed`. The shop then got `bill.refunded`, and `bill.confirmed` again at the service's next start.

**Cause.** The service ignored a failure to take the event out of the outbox, and went on to the bill's next.

**Fix.** It tries again until that is saved, and the bill's next event waits.

**Cost.** While the disk is full, each bill has at most one webhook posted.

**Test.** `TestABillsNextWebhookWaitsUntilTheLastIsNotedAsDelivered`, in `app/shop`.
