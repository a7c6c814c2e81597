Status: fixed

Found by: a model that tested the clients.

# 2016: Payments made at once are refused, with ample credit

**How it showed.** Most of eight payments through `serve` failed with `over_grant`.

**Cause.** Each fetched its credit once and tried once more, by when another had spent that credit. Batches and standing orders had copies of the same steps.

**Fix.** All three use `Client.WithCredit`, which fetches again until the committee refuses or does not answer. One client's fetches take turns, and waiting in a queue that moves does not count as a lack of signal.

**Cost.** Payments that do not fit take one confirmation each, in turn.

**Tests.** `TestAPaymentFetchesAgainIfAnotherHasTakenItsCredit` and `TestTheServicePaysManyAtOnceAndSaysWhatItPaid`.
