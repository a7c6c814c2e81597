Status: fixed

Found by: a model, in [the review of parcels](../review-of-parcels.md).

# 3754: A carrier who replays old parcels can delay one that has been overtaken

**How it showed.** A carrier repeats the reply step of five old parcels, of 300 payments each, at every node. The same device's next parcel has been [overtaken](3600-a-later-payment-overtakes-a-parcel.md), and nodes refuse its steps as busy until one gets in between two replays. Nothing is lost. A parcel that can win a refill is not affected, and nor is a sync.

**Cause.** An overtaken parcel's syncs change nothing, so they share the account's allowance for such commands with the old parcels' last syncs.

**Fix.** A sync that changes nothing, and whose request the ledger has yet to take, has an allowance apart from those that it has taken. This needs no new rule.

**Why its test was flaky.** It was marked as expected to fail, and passed in 9 of 13 runs on a quiet machine. It failed in 4 of 4 on a busy one. By our reading, a node answers a copy from its latest results for 3 s, at no cost to the allowance, so whether that ran out depended on timing. The test now has no mark, and is otherwise unchanged.

**Tests.** `TestReplaysOfADeliveredSyncDoNotKeepOutAnOvertakenOne`, in `internal/node/admission`, uses virtual time, and fails every time without the fix. `TestLong_ReplayingOldParcelsDoesNotDelayAnOvertakenOne`, in `internal/node`, has real nodes.
