Status: fixed

Found by: the model that attacked the fixes of 866, 291 and 294, at 62f222b1.

# 869: The till's own payment cleared what was still owed

This is what was left of [294](294-a-tills-own-money-was-a-sale.md).

**How it showed.** A customer paid 10.00 of 50.00, and a command-line device of the shop paid the request for the rest. "40.00 is still owed" went from the customer's payment in the history, though nothing had come in.

**Cause.** The fix of 294 left such a payment out of the till's sum, but `Device.openBills` makes a sum of its own.

**Fix.** That also leaves out a payment from an account to itself.

**Test.** `TestTheTillsOwnPaymentLeavesABillOpen`.

**Cost.** None.

**What failed on the way.** Nothing.

**Tester.** At abe422c3, on seven real nodes with Chromium, the shop paid its own bill: the whole rest, a part of it, before the customer's part, and by a receipt that the till scanned. Each time, the wallet's history and `tallyline payments` still showed the right amount as owed, and when the customer then paid the rest, the bill closed with nothing overpaid. The test fails with the fix taken out. Nothing broke.
