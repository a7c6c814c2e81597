Status: fixed

Found by: the model that fixed [2666](2666-making-good-confirms-another-tills-bill.md), with a story.

# 2801: A sale that was made good behind a gap was recouped from another sale

**How it showed.** A copied phone paid 10.00 at each of two tills under one number, behind a gap, and was reported lost. The stewards made one sale good from the payer. The gap was then filled, and the other sale was confirmed.
The ledger took the first 10.00 back, so both bills were `confirmed` and the shop had the money of one.

**Cause.** The ledger compared the hashes only for a barred device, so that a false hash could not pay twice. But a till no longer hands in a receipt that its payer has made good, so this device was never barred.

**Fix.** Under version 3, it also compares them if the device is lost, its own account has paid, and the receipt number is of that version.

**Cost.** In that case, a payee who makes up a receipt number keeps both payments. It could already make up a lost device's payment that is never confirmed, which is why the stewards check each with the member.

**Test.** `TestASaleThatWasMadeGoodBehindAGapIsRecoupedOnlyFromItself`.
