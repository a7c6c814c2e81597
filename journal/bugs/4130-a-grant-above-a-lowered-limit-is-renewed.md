Status: fixed

Found by: a tester, at e5629717.

# 4130: The ledger renewed a grant that was above a lowered limit

**How it showed.** A limit fell from 1000.00 to 50.00. A device that missed the advice to give credit back had its whole 850.00 renewed at every sync, and later took its account to -800.00. A tampered device could do that on purpose, for ever.

**Cause.** The ledger refused a renewal for a cap, and for a limit only once the grant had expired.

**Fix.** From version 5, `mostRenewed` is the one bound for both. A request for a larger grant gets `cap_reached`, and the grant keeps its size and its expiry. [The design](../version-5.md#a-lowered-limit) has the other options.

**Tests.** `TestNoRequestRenewsAGrantThatIsAboveALoweredLimit` and `TestTheGrantsThatAreRenewedFitTheLoweredLimitTogether`. The random ledgers, the lab's market and the outside check `renewed_within_limit` hold every renewal to it.

**Cost.** One more request after a limit is lowered, or one more parcel. While one device is away with all that the new limit allows, the account's others get nothing.
