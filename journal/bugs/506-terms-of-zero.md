Status: fixed

Found by: the review of 13a9591.

# 506: Terms of 0 meant no limit

**How it showed.** A stall set the most that it takes unconfirmed to 0, and called a receipt for 300.00 good.

**Cause.** The device kept "no limit" as 0. `terms --most 0` had the same fault.

**Fix.** Terms have a field for taking nothing, which a request states as `most=0.00`. An age of 0 is refused.

**Tests.**

- `TestAStallThatTakesNothingUnconfirmedCallsNoReceiptGood`
- `TestLong_TermsOfZeroTakeNothingUnconfirmed`

**Cost.** A device's stored terms have one more byte, and `terms --json` may have `nothing`.

The review's test also let 0 be refused. It now demands that 0 is kept, and holds for 0.01. `e2e/trust_test.go` checks the command.

**Second reader.** With the fix taken out, its test failed for the stated reason. The changed test is stricter than the review's. Every use of the terms' amount was read, and none takes 0 for no limit.
