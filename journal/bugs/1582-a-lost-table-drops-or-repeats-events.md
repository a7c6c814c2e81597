Status: fixed

Found by: a model that reviewed the work, with the real programs.

# 1582: A lost `sales.db` drops or repeats events

Delete a served till's file, and have a bill paid. If `sync` ran next, the payment never had an event. If `serve` did, payments came again under new ids. The old cursor was taken either way.

**Cause.** Only the table knew that it kept events, and an event's id was its place in that table.

**Fix.** The record notes since when events are kept. An id is a hash of the fact, and a cursor names its table. After a loss the device says `events.lost`, and tells of every payment again. [The options](../the-shops-service.md#when-the-table-is-lost).

**Test.** `TestWhicheverRowIsDamagedEachPaymentKeepsItsOneEvent`, `TestAShopThatLosesItsTableMissesNoPaymentAndCountsNoneTwice`, and two transcripts in `member/testdata/bills.txt`.
