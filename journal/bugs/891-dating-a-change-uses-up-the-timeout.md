Status: fixed

Found by: a model, as second reader of the fix of 840.

# 891: Dating a change of committee used up the console's whole timeout

**How it showed.** A second reader of [840](840-an-order-is-dated-by-an-old-time.md) showed it in a test of the client. A steward's clock is over two minutes ahead, and three nodes are silent to that machine.
With the console's 20 s, a change of committee ended as `unavailable`, and each try would meet the same. It was not tried with running nodes.

**Cause.** Since 840, dating the change waits 5 s and then 15 s, and none of that counted as progress.

**Fix.** The first dating counts as progress, as for any other order. Later ones do not, so a change that is never cleared still ends.

**Test.** `TestAChangeOfCommitteeIsSentThoughDatingItTakesAWholeTimeout`. It fails without the fix.

**Cost.** The timeout of a change of committee begins once it is dated. No format changed.

**Second reader.** The test failed without the fix. By reading, each call has one dating that counts as progress, and a call is repeated only a bounded number of times, so a change that is never cleared still ends.
