Status: fixed

Found by: a model that tested the clients.

# 2225: A refund with no signal has no event

**How it showed.** A bill was `refunded`, but its last event stayed `bill.confirmed` until signal came back.

**Cause.** Paying writes only to the log, and a bill was reviewed only when a row changed.

**Fix.** `Pay` has the bill reviewed before it answers. If it is killed in between, its retry or the next sync does that.

**Cost.** One more write for a bill's refund.

**Test.** `TestARefundThatIsKilledAnywhereIsPaidOnceAndHasOneEvent`.
