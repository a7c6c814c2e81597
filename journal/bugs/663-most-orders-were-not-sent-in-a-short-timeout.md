Status: fixed

Found by: a model, as second reader of the fix of 641.

# 663: With some nodes silent, most orders were still not sent within a short timeout

**How it showed.** With a working committee of which only f+1 nodes answered the caller, `account limit`, `cooperative pay` and `order submit` sent nothing in five tries each with `--timeout 4s`.

**Cause.** The fix of [641](641-a-short-timeout-sent-no-order.md) covered only orders that are kept in a file or proposed. The others waited five seconds for a quorum, on the same clock as the sending.

**Fix.** They too wait for a quorum for at most half the timeout, and the sending has a timeout of its own.
A read, a change of committee and dues that are named by the month rest on the answer, so they wait the five seconds as before, and with more than f nodes silent need a longer timeout.

**Test.** `TestLong_EveryKindOfOrderIsSentWithinAShortTimeoutThoughNodesAreSilent`, which failed before for all three.

**Cost.** As for 641.

**Second reader.** Its test fails if the wait is as long as before. By reading, a read and dues that are named by the month still wait in full, and an order that names an older block is judged as any other is.
