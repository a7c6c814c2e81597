Status: fixed

Found by: a model, in [the review of parcels](../review-of-parcels.md).

# 3750: An old parcel's reply made a new grant expire

**How it showed.** A parcel that was 20 days old was delivered with a new one, and its reply was opened first. The device could pay 10.00 before, and nothing after. The new parcel's reply did not mend that. A carrier who kept one old parcel could do this on every trip.

There were two smaller forms. If a later reply only restated an earlier parcel's grant and was opened first, the refill was never taken. And a restored backup that had used the same request numbers dated its original's grant ten days too late.

**Cause.** A reply states the device's latest grant, whichever request won it. A wallet that looks for signal soon forgets its requests. The device dated every later request that it had forgotten by the parcel in hand, passed over every earlier one, and preferred its own memory to the parcel's date.

**Fix.** The parcel dates its own three requests. Any other that the device has forgotten is dated by the ledger's clock, counted from the parcel. Passing such a grant over would be simpler, but its own reply is then ignored if the ledger's tip has moved between the two.

That date is as good as the device's estimate of the ledger's time. It is late only if that estimate lags and is over an hour from the clock, and then by that lag.

**Tests.** `TestAnOldParcelsReplyDoesNotAgeTheGrantOfANewerOne`, `TestRepliesThatChangePlacesStillBringTheRefill` and `TestARestoredBackupDatesAGrantByTheParcelThatWonIt`, in `client`.

**Since then,** a device [remembers when it packed each parcel](../one-rule-for-grants.md), and that has replaced this fix.
