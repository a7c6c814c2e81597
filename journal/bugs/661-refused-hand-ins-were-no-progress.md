Status: fixed

Found by: a model, as second reader of the fix of 640.

# 661: A sync timed out while the committee was answering its hand-ins with refusals

**How it showed.** In a test, nodes said `nothing_new` to twelve receipts behind a gap, as they do while the payer's allowance is used up. Each answer came in time, but the sync timed out, and so never came to report another payer's fork.

**Cause.** Since [640](640-every-receipt-handed-in-by-itself.md) a sync's time counts from the last answer, but a refusal did not count as one.

**Fix.** A refusal of a hand-in that the client believes, from f+1 nodes or a quorum, counts too. A receipt is handed in by itself at most twice, so the sync still ends.

**Test.** `TestASyncMakesProgressWhileItsHandInsAreTurnedAway`, which failed before.

**Cost.** None.

**Second reader.** Once receipts carried their stretches, the test had no gap and no refusal, and passed without the fix. Its receipts now lack them and it counts the refusals, so it fails without the fix again.
