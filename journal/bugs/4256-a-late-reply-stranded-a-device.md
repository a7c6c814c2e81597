Status: fixed

Found by: a tester of the fix of 4400, which caused it.

# 4256: A late reply stranded a device whose whole log the ledger had again

**How it showed.** A phone packed a parcel, made 110 payments and synced, and a loss took that sync. The parcel was delivered, and then the till handed in all 110. Opening the reply stopped the phone for good with `stranded`.

**Cause.** The fix of 4400 gave an answer of any age to the code that strands a device, and the reply's tip was stale.

**Fix.** Such a reply is refused as overtaken, and changes nothing. The next sync or parcel decides.

**What is left.** By reading, a late reply with the verdict `ahead` or `gap` could do the same, as at e5629717. Nobody has run that.

**Test.** `TestALateReplyDoesNotStrandADevice`, in `client`.
