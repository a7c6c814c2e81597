Status: fixed

Found by: CI.

# 641: With some nodes silent, a short timeout ended before the order was sent

**How it showed.** `TestOpeningThatTimesOutIsFinishedByRepeatingIt` failed in CI: with two of four nodes paused, `account open --timeout 5s` ended before it had drafted anything.

**Cause.** Since [404](404-stale-reads.md) a client waits five seconds for a quorum's certificates. The command did that to date its order, and on the same clock as the sending, though `--timeout` is for each wait.

**Fix.** To draft an order, a command waits for a quorum for at most half its timeout, and then makes do with f+1. The sending has a timeout of its own. Reads wait as before, and so does an action that is named by the month.

**Test.** The one above. Its timeout had been raised to 10 s, and is 5 s again.

**Cost.** With a timeout under 10 s an order may name an older block. If that matters, the ledger refuses it as superseded.

**Second reader.** Most kinds of order still had the bug: [663](663-most-orders-were-not-sent-in-a-short-timeout.md).
