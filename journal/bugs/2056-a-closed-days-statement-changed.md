Status: fixed

Found by: a model that tried other systems' bug reports on this one.

# 2056: a closed day's statement changed

**How it showed.** A payment that was made five seconds after midnight appeared in yesterday's statement, which had already been read.

**Cause.** A block is dated by the votes for the block before it, which on an idle committee is up to 30 seconds old. The statement took a day for ended while the ledger's time was still in it.

**Fix.** If a period has ended by the reader's clock, a statement or an export first waits for a certified block that is dated after it. Blocks' times never go back, so nothing can join the period afterwards. A payment in the first seconds of a day may still be confirmed on the day before, but it is then in every statement of that day. Making an empty block before each payment on an idle committee would slow those payments, and would only narrow the gap.

**Cost.** In the first minute after a period, the read can wait for up to a minute. If the committee has halted before the period's end, the read fails with `unavailable` after two; it still works with no last day.

**Tests.** `TestAnExtractOfAPeriodThatHasEndedWaitsUntilTheLedgerHasClosedIt` in `client`.
