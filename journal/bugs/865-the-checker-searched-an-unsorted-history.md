Status: fixed

Found by: a short run of the check from outside, seed 85204, which missed one of its own doctored records.

# 865: The check from outside could miss a confirmed run that had moved to a later height

**How it showed.** The doctoring "a run moved to a later height" broke other checks, but not `never_reversed`. Of 30 runs that were moved in turn, it missed 9.

**Cause.** It searched each device's heights as if they were sorted, and nothing demanded that they were.

**Fix.** Each confirmation is held against every entry's height, and a history whose heights go back breaks `no_gaps`. Nine kept records of earlier runs hold under the mended check. [The account](../outside-checks.md) has more.

**Tests.** `TestARunThatIsMovedOutOfOrderIsNoticed`.

**Cost.** None. The system did not change.

**Tester.** A model that wrote none of the change read it, and found that the old check was itself wrong, and that the new one is at least as strict: the two rules agreed in all 25,872 small cases of a history in order, and a history out of order is now a breach of its own. `TestARunThatIsMovedOutOfOrderIsNoticed`'s script fails with the old checker and passes with the new, and no limit, timing, workload or seed was changed. The doctoring now picks its run more narrowly, so a record with no such run would report it as not tried, and not as missed.
