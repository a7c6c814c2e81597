Status: fixed

Found by: a model that tested the core.

# 2649: With a wrong clock on either phone, a new phone pays the rent again

**How it showed.** A replaced phone had paid the month's rent. If either phone's clock was hours out, the new one added the order with no warning, and paid again.

**Cause.** The search for a like payment compared a time of the ledger's with the payer's date and the device's own clock.

**Fix.** It now estimates when each payment was made, in the ledger's time. It believes the payer's date only between the grant and the confirmation, and otherwise takes the confirmation. The wallet's question about the same payment within an hour uses the same estimate.

**Cost.** Adding an order reads up to 2,000 of the payments to its payee. The wallet's question reads those that are dated within the last 27 hours, where it read one hour.

**Tests.** The transcripts "A slow clock hides no payment from an order that is set up again", "A right date stands though the clock goes wrong afterwards, or the payment is confirmed very late", which a tester of the first fix found, and "Nor does a wrong clock on the device that paid".
