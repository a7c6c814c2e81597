Status: fixed

Found by: the review of 13a9591.

# 310: One block with a wrong date charges years of dues

**How it showed.** A block that was dated ten years ahead charged every member 120 months.

**Cause.** The ledger charged each month between two blocks.

**Fix.** It charges one month at most. An idle committee makes a block every half minute, so a longer step is a wrong clock, or an outage of over a month.

**Tests.** `TestAJumpOfTheLedgersTimeChargesNoMoreThanOneMonth`. The models of `TestTheLedgerAgreesWithANaiveModel` and `TestRandomLedgersAgreeAndKeepTheRules` follow the new rule, and one transcript now waits its 61 days in two steps.

**Cost.** After an outage that spans two firsts of a month, the stewards must charge the second month themselves.

**Second reader.** With every month charged again, its test fails with 600.00. In `leavers.txt` a wait of 62 days now charges one month too, and still shows that a closed account is charged none.
