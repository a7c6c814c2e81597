Status: fixed

Found by: [the burst with a process for each device](../full-size.md), at 03e5b377.

# 1821: payees whose node lost power did not come back for their receipts

**How it showed.** Two nodes lost power four minutes into the burst. About 23,000 payees never read again, so 7.6 million receipts were unsettled two minutes after its end. Idle nodes each took 65 connections a second that brought no request.

**Cause.** A call to wait had until ten seconds after the device's term. A node that loses power closes no connection, so a call there lasts until that deadline. The call to the next node had the same deadline, and failed unsent.
Once that led to a read after seven nodes. Since 3512f3a2, a device that gets through but has no answer rests and tries again, so it did that until its next refill was due, a quarter of an hour later.
On one machine, a killed node's connections are closed at once, so no run there met it.

**Fix.** The ten seconds count from the start of the call, if the term is over.

**Test.** `TestAPayeeWhoseNodeLosesPowerIsWokenByAnother` in `client`. Its receipts settled ten minutes after the rush without the fix. Its first draft passed either way, because its handshakes took no time.
