Status: fixed

Found by: the model that tested the operator's tools, at 820dc5dc.

# 297: A grant lifetime of a millisecond shut out every command

**How it showed.** After `periods change --grant-lifetime 1ms`, every node said `ready`, but syncs and the order that would put it right ended `unavailable`.

**Cause.** The heartbeat is a twentieth of the lifetime, and commands go only into a block whose time is within about two heartbeats. No block is that quick.

**Fix.** The heartbeat is never under 100 ms.

**Test.** `TestLong_AGrantLifetimeOfAMillisecondCanBePutRight`. The finder's script passes too.

**Cost.** None for a lifetime of 2 s or more.

**What failed on the way.** Nothing.

**Tester.** At 773c85dc, its test failed with the fix taken out, and seven real nodes were given a grant lifetime of 1 ms, with 0, 75 and 250 ms each way between them. Each time a sync was confirmed, and so was the order that put the lifetime back. At 250 ms those took 9 and 13 seconds. Nothing broke.
