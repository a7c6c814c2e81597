Status: fixed

Found by: a model that reviewed the work, with the real programs.

# 1881: A shop's bills go with its table

After `sales.db` was deleted, the service knew no earlier bill, and the same `id` made a new, open bill for an order that was paid. A shop that polled for events stopped at `bad_cursor`.

**Cause.** Only the table had a bill's name. The fix of [1582](1582-a-lost-table-drops-or-repeats-events.md) refused the cursor on purpose.

**Fix.** A folder keeps a copy of each named bill in a file of its own, and an old cursor leads to `events.lost`. [The options and the cost](../the-shops-service.md#copies-of-bills).

**Test.** The transcripts "Named bills outlive the table, each as it stood" and "A cursor outlives the table, but not the events after it".
