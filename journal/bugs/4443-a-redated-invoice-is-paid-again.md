Status: fixed

Found by: a tester, at 0442c302.

# 4443: Another program's invoice was paid again under a later date

**How it showed.** An invoice with the reference `INV-77` was paid, and sent again with a date over a day later. A second device with full signal paid it again. This came from the fixes for [dropped rows](../dropped-rows.md). On e5629717 the invoice was refused, unless its payment had left the window.

**Cause.** The check read back only to a day before the request's date, which says nothing of when its reference was first used.

**Fix.** For a reference with no date, the check reads all that the device lacks of the whole history. We could have gone back to the start of the window, but a busy shop's window is shorter than the usual wait for a reminder.

**Cost.** A shop that has dropped old rows reads its whole history for each such invoice. If that takes over two minutes and the payment needs a pledge, it fails with `unavailable`. `--anyway` reads only the window. Requests that Tallyline makes are not affected.

**Test.** `TestAnotherProgramsInvoiceIsNotPaidAgainUnderALaterDate`, in `member`.
