Status: fixed

Found by: a model, in [the review of parcels](../review-of-parcels.md).

# 3753: A carrier who replayed a stall's last parcel kept its next one out

**How it showed.** A stall had 198 payers, and a carrier repeated the hand-in of its delivered parcel at all four nodes. The stall's next parcel got `unavailable` after the 30 seconds that the command line waits. Its own sync still worked.

**Cause.** An account's parcels share an allowance at each node, and each parcel has a smaller one, so that its replayer is refused first. Comparing hand-ins with the archive was charged only to the account's. The existing test replayed parcels that had no receipts.

**Fix.** A parcel is charged for its hand-ins too, before the work, since calls that come together would all be let in otherwise. They count apart from its other steps, so that a large stall's reply does not wait for them.

**Test.** `TestLong_ReplayingAStallsReceiptsDoesNotKeepItsNextParcelOut`, in `internal/node`.
