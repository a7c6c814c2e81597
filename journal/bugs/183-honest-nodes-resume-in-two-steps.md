Status: fixed

Found by: a model, as second reader of the fix of 180.

# 183: Honest nodes can get round the fix of 180

**How it showed.** Seven honest engines in one process began a later chain whose start was a day old. In 2 runs of 15, on a busy machine, its time first moved by under 90 ms, and caught up only in the next block. After such a start, a test of the ledger carried out an order from a lost epoch.

**Cause.** The mark of [180](180-an-order-from-a-lost-epoch.md) was made at the first step, however short.

**Fix.** It is made again by a step of over ten minutes from within ten minutes of the loss's time. Since [181](181-a-lost-epochs-order-and-a-slow-start.md), it matters only in the case of [343](343-the-same-recovery-made-twice.md).

**Test.** `TestAnOrderFromALostEpochIsVoidIfTheTimeCreepsBeforeItLeaps`. With a step of a millisecond it was the test of 181, and failed.

**Cost.** An order that names a block before such a step had to be drafted again. Since 343 was fixed, that holds only for a draft that names the handover's time.

**Second reader.** The fix was read, and not attacked.
