Status: fixed

Found by: a model that worked on [the two copies of the table](../two-copies-of-the-table.md).

# 2402: after a loss of both copies, some events came again under new IDs

**How it showed.** A shop was told a second time, under a new `id`, of each payment that release 2.0.0 had told of, and of each bill that was paid in parts or refunded. A sale that it knew as confirmed could also end with a `pending` event.

**Cause.** Release 2.0.0 named an event for its place, which cannot be worked out again. And such a bill always got one more event, in case its payments had come back in another order.

**Fix.** The log notes the last payment that 2.0.0 told of, and `since` in `events.lost` is later than that. A bill's refunds always have an event of their own, named for their sum. The event of a part that comes back waits until the statement has the bill's other parts. The doubt that a loss casts on a receipt makes no event.

**Cost.** An event of 2.0.0 that is lost from both copies before the shop has read it is not made again. A payment and its refund that arrive in one sync make two events, where they made one.

**Tests.** `TestTheFrozenShopsEventsDoNotComeAgainUnderNewIDs`, `TestAnUnreadEventShowsItsBillAsPaidThoughTheFirstPartComesBackLast` and `TestBillsThatWerePaidInPartsOrRefundedAreNotToldOfAgainAfterALoss`, in `member`.
