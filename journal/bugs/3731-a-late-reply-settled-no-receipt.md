Status: fixed

Found by: a model, with [the village](../a-village-with-a-carrier.md).

# 3731: A reply that was weeks late could settle none of its receipts

**How it showed.** On one of 20 seeds, a stall opened a reply, and 52 receipts that the ledger had paid were left as `needs_closer_look`. Nothing was lost, but they took another trip.

**Cause.** An update has one digest for all the receipts that it was asked about. Some had settled meanwhile, and the device looked for those in its list of receipts, which keeps a settled one for only 14 days. Without them the digest did not match.

**Fix.** The device finds them by number in its table of sales, which keeps 50,000 payments by default.

**Test.** `TestAReplySettlesItsReceiptsThoughOthersOfItsParcelSettledWeeksAgo`, in `client`.

**Cost.** None.
