Status: open

# 436: A few things on a busy till still take memory that grows with its history

This is what is left of [407](407-whole-history-in-memory.md).

- A device keeps for good each receipt that paid only a part of a bill, even when the rest has been paid. The table in [463](463-kept-hand-ins-fill-memory.md) puts that at about 400 bytes of memory each.
- The wallet's notes of its requests are one list, which is never trimmed. It grows only when somebody types a note. This was read, and not measured.

**Why it is open.** A part's receipt may be the only record of what the till asked for, if its payer wrote less in the reference, and a note is kept nowhere else. So neither may simply be dropped.
They need pages of their own that are as durable as the device's record, which the history's are not. We did not build that.

**Test.** `TestATillDoesNotKeepThePartsOfAPaidBillForGood`, which is expected to fail.

**What has been mended.**

- `payments` held every bill that was ever paid in parts. It now takes about 4,000 parts at a time, and reads the history again for each such share. See `TestListingWhatIsOwedDoesNotHoldEveryBillThatWasPaidInParts`, which was this page's failing test.
- The wallet's export made the whole history as one text. It now makes about 50,000 rows at a time, which the browser joins in a Blob, and reads the newer pages again for each.
  See `TestALongHistoryIsExportedInSpansThatMakeUpTheWhole`. A browser's memory was not measured. Spans go by the payers' dates, so in so long a file a row whose payer's clock was wrong may be out of order.

**Second reader.** Mended `payments` and the export, as above, and found that the receipts of parts are kept for good.

**Second reader.** With all parts taken in one search, the test of `payments` fails. The export's spans were only read: each payment falls in exactly one.
