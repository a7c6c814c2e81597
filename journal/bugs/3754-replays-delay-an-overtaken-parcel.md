Status: open

Found by: a model, in [the review of parcels](../review-of-parcels.md).

# 3754: A carrier who replays old parcels can delay one that has been overtaken

**How it shows.** A carrier repeats the reply step of five old parcels, of 300 payments each, at every node. The same device's next parcel has been [overtaken](3600-a-later-payment-overtakes-a-parcel.md), and nodes refuse its steps as busy until one gets in between two replays. Nothing is lost. A parcel that can win a refill is not affected, and nor is a sync.

**Cause.** An overtaken parcel's syncs change nothing, so they share the account's allowance for such commands with the old parcels' last syncs.

**Why it is open.** The fix is to charge all of an account's outdated parcels together for the syncs that they repeat, at four times the cost. That also slows a large parcel which two carriers bring, and has not been measured. Fixing bug 3600 would remove the case.

**Test.** `TestLong_ReplayingOldParcelsDoesNotDelayAnOvertakenOne`, in `internal/node`, is expected to fail.
