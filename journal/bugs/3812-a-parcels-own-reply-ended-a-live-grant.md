Status: fixed

Found by: a model, in [the review of the last changes](../review-of-the-last-changes.md).

# 3812: A parcel's own reply could end a live grant

**How it showed.** Three parcels were delivered ten days late. The oldest one's reply told of the second's grant, and the device could pay 10.00 until day 24. On day 15 it opened the third's reply, and could pay nothing.

**Cause.** Since bug 3750, a forgotten request is dated by the ledger, which may be after the packing of a later parcel. The guard of bug 3730 did not cover a parcel's own requests.

**Fix.** No carried grant starts before the one that it renews. The ledger made it later, so it still ends no later on the device than there.

**Test.** `TestNoReplyBringsAGrantsEndForward`, in `client`.

**Second reader.** Another model failed to break the fix. In [1,000 random orders](3980-a-lagging-estimate-lengthened-a-grant.md), no reply brought a live grant's end forward. A clock that had stood still did not make the new grant younger than its reply proved, and a suspended account's ordinary sync did not end the grant either.

**Since then,** a device [remembers when it packed each parcel](../one-rule-for-grants.md), and that has replaced this fix.
