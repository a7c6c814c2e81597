Status: fixed

Found by: the fourth [run of the whole federation](../full-size.md), at c305d166.

# 1820: the checker held a read to a refill that the device never took

**How it showed.** `true_news` was reported broken for 8 of a million devices: "refilled at height 14489, and then read its account as of height 14486".

**Cause.** The devices did nothing wrong. Each came back for its receipts, read, and then asked for a refill. The run's deadline ended its signal just as the answer came.
The tap records every certified answer, even one that the client no longer takes, and the lab records a read only when the exchange is over. So the record had them in the wrong order.
In all eight traces the answer came within 0.2 s of the deadline, and the client reported no balance from it.

**Fix.** The lab now records that a sync was cut off before the client had taken any confirmation. The checker then holds the read to the refill before. A client that has taken any confirmation is judged as it was.

**Test.** `TestAReadIsHeldOnlyToRefillsThatTheDeviceTook` in `lab/check`.
