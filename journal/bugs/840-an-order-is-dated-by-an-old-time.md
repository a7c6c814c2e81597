Status: fixed

Found by: reading the code beside 772; the reader is not recorded.

# 840: A new order was refused if the quick nodes showed an old time

**How it showed.** It was found by reading beside [772](772-a-read-is-refused-for-an-old-time.md), and shown in a test of the client. Three nodes show a certificate that is a day old, and the other four take six seconds.
A new order got `order_expired`. A change of committee got `not_allowed`, for which five minutes are enough. Each try would meet the same. It was not tried with running nodes.

**Cause.** An order is dated by the newest certificate that is heard of within five seconds, whatever the timeout.

**Fix.** If no quorum has answered by then, and the time shown is over two minutes behind this machine's clock, the client asks again and waits for half its timeout, or 15 s in the wallet and the console. The clock decides only how long to wait.
Drafting an expired order again was not built: it may have been carried out before it expired.

**Test.** `TestAnOrderIsNotDatedByAnOldTimeThatTheQuickNodesShow`. Both its parts fail without the fix.

**Cost.** With three nodes silent, an order takes that much longer if the ledger stands still or this machine's clock is ahead. No format changed.
The second wait needs a timeout of over 10 s, and a clock that is not itself as far behind.

**Second reader.** Both parts of the test failed without the fix. By reading, `--draft` waits no longer than before. The longer wait could use up the console's timeout: [891](891-dating-a-change-uses-up-the-timeout.md).
