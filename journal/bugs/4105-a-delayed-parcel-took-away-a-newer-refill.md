Status: fixed

Found by: a tester, at e5629717.

# 4105: A delayed parcel took away a newer refill

**How it showed.** A farm was refilled to 1224.00 by its second parcel. The first parcel's reply then cut that to 334.69.

**Cause.** The ledger sized its advice by the old request's peak, and the device took it for advice on the new grant.

**Fix.** Version 5 of the rules gives an old request no such advice. Before that, the device passes it over, unless the reply shows that the account is above its limit.

**Test.** `TestADelayedParcelTakesNothingFromANewerRefill`, in `client`.

**Cost.** None.
