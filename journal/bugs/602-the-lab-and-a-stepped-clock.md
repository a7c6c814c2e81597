Status: fixed

Found by: the review of 13a9591, in a run of the lab.

# 602: The lab called honest runs broken after the machine's date jumped

**How it showed.** One run reported `confirmed_is_paid` 165,185 times after the machine's clock had stepped by 91 s.

**The cause.** A record's times are monotonic, and the checker added them to the date at which the record began. The ledger goes by the date, so after a jump
the two disagreed. A jump back raised another false alarm, `no_early_reclaim`, since the ledger's time never goes back.

**The fix.** The recorder watches the date against the monotonic clock, and each trace has a `Stepped` event before its first event after a jump. The checker takes its dates
from those. It allows a grant to end sooner or later by just the size of the jump, and the ledger to be ahead by just as much as the date was set back.

**Tests.** `TestAJumpOfTheMachinesDateBreaksNoPromiseAndHidesNone` and `TestAGrantEndsAsMuchSoonerAsTheMachinesDateHasJumped` in `lab/check`;
`TestAJumpOfTheMachinesDateIsInEveryTraceBeforeItsNextEvent` in `lab/record`. The first fails with the old `receipts.go`.

We also ran the lab on 40 accounts, in [a build whose date can be set](../../checks/builds.py), and moved the date of all its processes after 8 s:

| Jump | Before | After |
|---|---|---|
| 91 s forward | `confirmed_is_paid`, 171 times | no promise broken |
| 91 s back | `no_early_reclaim`, 149 times | no promise broken |

**The cost.** One more reading of the clock for each event, and a new kind of event in records. The market's own checks were not tried with a jump.

**Second reader.** All three tests failed with the steps ignored or not recorded. No run with a jump was repeated.
