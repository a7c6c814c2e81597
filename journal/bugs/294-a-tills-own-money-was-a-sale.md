Status: fixed

Found by: the tester of the clients, at 820dc5dc.

# 294: A payment from a till's own account counted as a sale

**How it showed.** A command-line device of the shop paid the shop's own request. The wallet called it good, and added it to *Today*, though the balance did not move.

**Cause.** Nothing compared the payer with the payee.

**Fix.** Such a payment answers no request, as a refund does not. The wallet and `receive` say "Your own money, not a sale". It is in no day's takings, no bill's sum and nothing that is arriving, and a request on the screen does not notice it.

**Test.** `TestAPaymentFromTheTillsOwnAccountIsNoSale`.

**Cost.** `receive --json` has one more key, `own`.

**What failed on the way.** We first refused such a receipt. The stories rightly failed, since a receipt whose payer was charged must be kept.
