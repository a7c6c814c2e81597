Status: fixed

Found by: `workloads/busy-shop.json`.

# 3161: A busy till waited a minute for its refill

**How it showed.** Tills on 600 kbit/s, whose account was paid 50,000 times in a minute, waited up to 64 s for a refill.

**Cause.** A device makes one sync at a time, and a sync ended only when it had handed in every receipt, which was 2 MB. The lab's devices then also fetched all their history, which was 11 MB, before they would begin the next.

**Fix.** Hand-ins give way to a sync that is waiting. History begins no page while another request is out. See [the journal](../history-on-thin-lines.md).

**Tests.** `TestHandInsGoInBatchesThatTheLineCarries`, `TestHandInsGiveWayToASyncThatIsWaitingUnlessTheyAreUrgent` and `TestNoPageOfHistoryBeginsWhileARefillIsOut`, in `client`, and `TestAPaymentIsConfirmedBeforeTheRestOfALongRunOfHandIns`, in `app/shop`.
