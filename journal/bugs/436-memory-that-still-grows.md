Status: fixed

Found by: the model that wrote the fix of 407, as what it left.

# 436: A few things on a busy till still took memory that grew with its history

**How it showed.** This is what was left of [407](407-whole-history-in-memory.md).

- A device kept for good each receipt that paid only a part of a bill, even when the rest had been paid. The table in [463](463-kept-hand-ins-fill-memory.md) puts that at about 400 bytes of memory each.
- The wallet's notes of its requests were one list, which was never trimmed. So were its corrections of payers' dates. This was read, and not measured.

**Cause.** A part's receipt may be the only record of what the till asked for, and a note is kept nowhere else. So neither could be dropped, and there was no durable place for them but a list that is read whole.

**Fix.** A `device.Table` is a durable map whose lists split at 128 KiB, and are read one at a time. Notes and dates are in two, and the wallet looks up only those of the lines in hand.
A part's receipt moves to a third, on the shelf, when any other would be forgotten. It leaves the record only after the table has it, and is read again for its own bill.
One that moved before an accepted loss counts as pending, unless the history has it.

**Tests.** `TestATillDoesNotKeepThePartsOfAPaidBillForGood`, `TestATillThatDiesWhileItShelvesAPartStillKnowsWhatItAskedFor`, `TestAPartStaysInTheRecordUntilTheShelfHasIt`, `TestAfterALossAPartOnTheShelfIsPaidOnlyIfTheHistoryHasIt`,
`TestWhatIsOwedOnManyOldBillsIsListedThoughOnlyTheShelfKnowsOfIt`, `TestATableKeepsEveryTextAndNoListOfItGrowsLarge`, `TestATableLosesNothingIfItsProgramDiesInASplit`, `TestATableNeverWritesOverWhatItCannotRead`, `TestAnOpenBillKeepsItsNoteLongAfterItsReceiptHasLapsed`.
With no part moved, the first failed, and with no list split, the last. In one trial, a wallet in Chromium took 1,800 notes, split their list, and opened again.
The tests bound what is in the record and in each list. A process's memory was not measured.

**Tests whose demands changed.** The first of those called the inbox's `forgetOld` with a date a year on. It now lets a year pass, syncs and restarts, since moving a part takes a write.

**Cost.** Once a till has old parts, each sale looks its bill up on the shelf, and `payments` reads all of that table. With over a thousand or so notes, each of the wallet's lists of payments reads several lists of notes again.
An old part is no longer listed as a receipt, and loses its hand-in after a grant's lifetime, as any other does. The record has a new kind of part. The wallet's notes and dates have a new format, and it refuses those of an earlier build.
Refused receipts are still kept in the record for good, as evidence.

**What was mended before.**

- `payments` held every bill that was ever paid in parts. It now takes about 4,000 parts at a time, and reads the history again for each such share. See `TestListingWhatIsOwedDoesNotHoldEveryBillThatWasPaidInParts`, which was this page's failing test.
- The wallet's export made the whole history as one text. It now makes about 50,000 rows at a time, which the browser joins in a Blob, and reads the newer pages again for each.
  See `TestALongHistoryIsExportedInStepsThatMakeUpTheWhole`. A browser's memory was not measured. Spans go by the payers' dates, so in so long a file a row whose payer's clock was wrong may be out of order.

**Second reader.** Mended `payments` and the export, as above, and found that the receipts of parts are kept for good.

**Second reader.** With all parts taken in one search, the test of `payments` fails. The export's spans were only read: each payment falls in exactly one.

**Second reader.** Of the shelf: an unreadable or missing one hid what was owed ([478](478-a-shelf-that-cannot-be-read.md)), and damaged notes stopped the wallet ([479](479-damaged-notes-stop-the-wallet.md)).
Four writers with their own handles on one folder lost no text through splits. A part on the shelf was not called good or refunded again, even with the shelf gone or after a loss: see `TestAPartOnTheShelfIsNeverGoodOrRefundedAgain`.
