Status: fixed

Found by: a model that used the real programs as a member or a steward would.

# 1140: A lowered limit shows as a figure that nobody set

**How it shows.** After a limit was lowered from 300.00 to 100.00, Members showed 237.14 and Reports 100.00. A closed account showed a limit of 388.93.

**Cause.** The console and the command line showed `limit`, which debt and escrow keep above `set_limit`.

**Fix.** They show the limit that was set, and beside it what is still out. The overview's totals can do so only under version 2 of the rules.

**Test.** `TestLong_ALoweredLimitACapAndAClosingShowWhatIsStillOut` and `TestALeaverPaysNothingAfterItsNextSyncAndIsReportedUntilSettled`.
