Status: fixed

Found by: a model that reviewed the design of what a device stores.

# 2033: after a lost table, events were dropped or came again

**How it showed.** With `sales.db` gone, a payment had no event, or came again under a new ID. A named payment failed with `name_used` in place of giving its answer again.

**Cause.** Events, the outbox and the answers to older names had one copy.

**Fix.** [The table is now kept twice](../two-copies-of-the-table.md), in checksummed pages, and either copy is made again from the other.
If both are lost, the shop gets `events.lost`, and an event's ID follows from what it tells of. The message for such a name says that it was paid, and to look in the statement.

**Tests.** `TestWhicheverPageIsDamagedEachPaymentKeepsItsOneEvent` and `TestLong_RandomDamageToEitherCopyOfTheTableLosesNothing`, in `member`. `TestAShopThatLosesItsTableMissesNoPaymentAndCountsNoneTwice`, in `e2e`.

**Cost.** See the design's page.
