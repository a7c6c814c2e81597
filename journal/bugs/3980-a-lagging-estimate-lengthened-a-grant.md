Status: fixed

Found by: a model, by reading, in [the review of the last changes](../review-of-the-last-changes.md#the-dates-of-carried-grants).

# 3980: A carried grant outlived the ledger's if the device's estimate of the time lagged

**How it showed.** A device with a right clock took in an answer two hours after it was given, so its estimate of the ledger's time was two hours behind. An old parcel's reply then told of a grant whose request it had forgotten. It went on paying for two hours after that grant had expired. The escrow still backed those payments.

**Cause.** Such a grant is dated by how long after the parcel's packing the ledger made it. When the clock and the estimate were over an hour apart, the device took the estimate for the time of packing, and so counted the lag as time that had passed before the grant.

**Fix.** It takes the later of the two. It passes over the clock only if the reply itself is dated over an hour before the packing, which proves the clock fast.

**Cost.** If a clock is fast by less than the parcel's time on the way, such a grant ends early by that error, though never before the grant that it renews. A clock that is proved fast, on a device whose estimate also lags, still lengthens the grant by the lag. That is [limit 412](412-wrong-clocks.md), since the device then has no right measure at all.

We also weighed counting from the grant in hand, which needs neither measure. But that grant is dated by its own packing, so one slow trip would then shorten the next grant too, even with a right clock.

**Test.** `TestAForgottenRequestsGrantEndsWithTheLedgersThoughTheDevicesEstimateLags`, in `client`.

We also played 250 random orders of 40 steps that packed, forgot, waited, delivered, opened, restarted and lagged. These many had a grant that outlived the ledger's by a minute:

| The device's clock | Before | After |
|---|---|---|
| Right | 5 | 0 |
| Right, with an uptime and reboots | 4 | 0 |
| Three hours fast | 5 | 0 |
| 400 days fast, with no lag | 0 | 0 |

**Since then,** a device [remembers when it packed each parcel](../one-rule-for-grants.md), and that has replaced this fix.
