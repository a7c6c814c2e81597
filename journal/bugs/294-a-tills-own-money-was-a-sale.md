Status: fixed

Found by: the model that tested the clients, at 820dc5dc.

# 294: A payment from a till's own account counted as a sale

**How it showed.** A command-line device of the shop paid the shop's own request. The wallet called it good, and added it to *Today*, though the balance did not move.

**Cause.** Nothing compared the payer with the payee.

**Fix.** Such a payment answers no request, as a refund does not. The wallet and `receive` say "Your own money, not a sale". It is in no day's takings, no bill's sum and nothing that is arriving, and a request on the screen does not notice it.

**Test.** `TestAPaymentFromTheTillsOwnAccountIsNoSale`.

**Cost.** `receive --json` has one more key, `own`.

**What failed on the way.** We first refused such a receipt. The stories rightly failed, since a receipt whose payer was charged must be kept.

**Tester.** A tester who wrote none of the fix ran the finder's case at 62f222b1, on seven real nodes. The wallet, in both languages, and the command line said that it was no sale, the day's takings stayed right, and a request on the screen passed over it and still noticed a customer's payment. The test fails with the fix taken out. One sum still counted it, 3 times of 3: when the shop paid the rest of a customer's bill, the history no longer said that anything was owed.
What the tester found is [869](869-own-money-closes-an-open-bill.md).
