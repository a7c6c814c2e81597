Status: open

# 436: A few things on a busy till still take memory that grows with its history

This is what is left of [407](407-whole-history-in-memory.md). Paying, being paid, refunding and syncing are not affected by the first two.

- `payments` holds every bill that was ever paid in parts, to find those that are still owed.
- The wallet's export makes the whole history as one text. This was read, and not measured.
- The wallet's notes of its requests are one list, which is never trimmed. This too was read.

**Why it is open.** There was no time. The first needs the history to note which bills are closed, and the second an export that is written a page at a time. `tallyline statement --csv` is the other way to export.

**Test.** `TestListingWhatIsOwedDoesNotHoldEveryBillThatWasPaidInParts`, which is expected to fail.
