Status: fixed

Found by: the model that fixed [2420](2420-a-request-is-paid-twice-with-signal.md).

# 2426: A device that has not heard of a second one pays a request again

**How it showed.** A member added a second device. Until the first had synced, both could pay one plain request, in either order, though they had signal.

**Cause.** A device took its last sync's word for being the account's only payer, and then paid a plain request with no network.

**Fix.** Every device asks about every single request. It reads the account after the statement, and that answer decides whether the payment is confirmed at once. The question only reads, so an account's only device still hands over nothing until it syncs. A device that is added only after the payment is a case of [419](419-two-devices-pay-one-bill.md), which is open.

**Cost.** An account's only device now makes two reads before it pays a request. At a counter it waits at most a second for them, and not at all if no node can be reached. On one machine `pay` took 0.02 s before. It now takes 0.03 s with a healthy committee, 0.02 s with none, and 0.72 s with all its nodes paused.
An account with two devices waits one round trip more. A node's limit on an account's reads now binds an only device too: with one node, `serve` paid 372 requests in 14 s, where it had paid 2,801.

**Tester.** The two reads were first made side by side. That took a new connection, so at a round trip of 160 ms the question ran out of time and two devices both paid. A late read of the account now costs no answer, since the last sync's view stands in. And a `pay` that was run again lost its time to the question, which it now skips if it knows of another device.

**Tests.** `TestADeviceThatKnowsOfAnotherHasItsPaymentConfirmedThoughItsAccountIsReadTooLate`, `TestAPaymentThatIsShownAgainIsConfirmedWithNoQuestion`. The transcripts "A device that has not heard of a second does not pay what that has paid", "Nor does the second pay what that device has paid" and "An account's only device asks about a plain request, and hands over nothing until it syncs".
