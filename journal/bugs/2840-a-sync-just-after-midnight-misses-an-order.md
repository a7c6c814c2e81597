Status: fixed

Found by: a model that tested the product, as a lead that another model then reproduced.

# 2840: A sync just after midnight misses that day's standing order

**How it showed.** On seven idle nodes, `sync` ran one second after midnight on an order's day. It paid nothing, and told of nothing unpaid. A daily sync at midnight would so pay every order a day late. In a test, a daily order that was added just then started the day before, and paid twice.

**Cause.** A block is dated by the votes for the one before it, so the sync's own block was dated the day before.

**Fix.** If an order falls due within 65 seconds of its block's time, the device syncs once more. That block is dated after the first sync, so the committee's clock still decides. For a new order's date, the device believes its own clock if that is at most 65 seconds ahead of its estimate.

**Cost.** In the minute around an order's midnight, each sync is two. If the second fails, the order waits for the next sync.

**Tests.** `TestASyncJustAfterMidnightPaysThatDaysOrder`, `TestASyncJustBeforeMidnightDoesNotPayTheNextDaysOrder` and `TestAnOrderThatIsAddedJustAfterMidnightDoesNotStartTheDayBefore`.
