Status: fixed

Found by: the model that attacked the fixes of 270 to 274, at 37352486.

# 278: An export with a hole in the middle looked whole

**How it showed.** A wallet with 5 sales was closed while 260 more were confirmed. It synced once, and lost signal. Its export had payments 1 to 5 and 66 to 265, and no sign of the rest.

**Cause.** `Wallet.Export` never asked whether the history has a gap.

**Fix.** Such a file has a row of the kind `incomplete` under its headings, with a note in the member's language. The history's notice says that an export lacks those payments too.
The export is not refused, because a device that the ledger has lost must give its history to a steward, and may never fill the gap.

**Test.** `TestAnExportThatLacksPaymentsSaysSo`.

**Cost.** A program that reads the file may meet a row with no time and no amount, once for each 50,000 rows or so.

## A sale that was confirmed late left its day

**How it showed.** With all clocks right, a till called a sale good with no signal. It was confirmed over two lifetimes of a grant later, and moved to that day's takings.

**Cause.** The till noted its own date only if the payer's differed. With no note, so late a confirmation was taken for a sign of a wrong date, and since [273](273-one-sale-in-two-days-takings.md) the receipt followed its line.

**Fix.** The till notes the date of every sale whose receipt it takes.

**Test.** `TestASaleThatIsConfirmedLateStaysInTheDayOnWhichItWasTaken`.

**Cost.** One more write before each verdict, and some 40 bytes for each sale, which are kept for good. Other devices, and a till that fails to write that note, still date such a sale by its confirmation.

**Tester.** The finder's two scripts were run again in Chromium against seven nodes, once each. The export with 205 of 265 payments had its `incomplete` row, and after two more syncs it was whole and had none. A sale that was taken at 23:57 and confirmed late stayed in its own day, and was not in the next. Each test fails with its fix taken out; by reading, a till that is killed between keeping a receipt and noting its date does not note it at the next scan either.
