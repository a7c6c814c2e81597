Status: fixed

Found by: a model that tested the clients.

# 2652: `bills_paid` never lists a bill whose receipt settles last

**How it showed.** A part was paid by a receipt, and the rest from afar. The till heard of the rest before the receipt had settled. The bill became `confirmed`, and no sync listed it.

**Cause.** The table looked for a newly paid bill only when a line added a row.

**Fix.** It also looks when a receipt is confirmed, if the bill has a part that the seller has not been shown.

**Cost.** Confirming a request's receipt reads its bill's index once more.

**Tests.** The transcripts "A bill is listed as paid when the receipt of its first part settles last" and "But not if the seller was shown the whole sum with that receipt".
