Status: fixed

Found by: the model that attacked the fixes of 292 and 293, at 5ceb95e7.

# 254: A busy till did not notice the rest of a bill

**How it showed.** Of a bill for 100.00, 60.00 came by the statement. After 220 other sales the till took a receipt for 15.00, and asked for 25.00. That was paid with signal, but the till went on asking until it scanned the receipt.

**Cause.** The rest does not end a sale whose earlier parts are in doubt. The page looked for those among the newest 200 payments only.

**Fix.** If the rest is confirmed and that list falls short, the page asks the program for the bill's sum. That is the sum by which a receipt is judged: good parts, less their refunds.

**Tests.** `TestLong_ABusyTillNoticesTheRestOfABill`, `TestWhatABillHasBroughtCountsOldPartsButNotRefunds`.

**Cost.** In that case alone, each change searches back to the bill's date, until the sale ends.

**Tester.** A tester attacked the fix at e4696499, on seven real nodes with the wallet in Chromium. The till noticed the rest of a bill with 0 and with 220 sales after its first part, and also when 1.00 of that old part had been refunded before it asked. When the whole old part was refunded after it had asked, it rightly did not call the sale good. The browser test fails with the fix taken out.
