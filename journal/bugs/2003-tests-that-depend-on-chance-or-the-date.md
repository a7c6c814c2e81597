Status: fixed

Found by: a model that read the tests after CI had refused two changes. None of these had failed in CI.

# 2003: Tests that depend on chance or on the date

| Cause | Fix |
|---|---|
| Six browser tests expect their sales under "Today", or a number of days before. Midnight could fall in between. | `AtMidday` puts the phone in a time zone where it is about noon. |
| One test read the year from two clocks. | It reads one. |
| Real nodes charge dues when a month turns, and reports then begin a new row. | A browser test, or a test in `e2e` that uses `ownWorld`, does not start its committee in the last three minutes of a month. |
| The wallet rests for 30 to 90 s between syncs, and a wait lasts 90 s. | In Chromium the rest is always the middle one, but for the storm. The tests of [2001](2001-history-is-fetched-twice-or-not-at-all.md) have no routine sync. |
| Go's `-timeout` is one deadline for a package, and `internal/node` took 989 s of its 1,800. | It is an hour. Each wait keeps its own limit. |
| Nobody could see which test would be next. | `.ci/run` ends with the slowest tests, and each wait that used over a third of its limit. |

**Cost.** Once a month, tests may wait three minutes.

**Tests.** `TestOnlyTheLastMinutesOfAMonthAreWaitedOut`, `TestFailuresAreShownAndTestsAreRankedByTheirOwnTime`, and `TestLong_ThePadsTakingsAreTodays`, which checks the phone's hour.

## Tests that had become weaker

- The tests of a steward's floods notice a stall that costs no work again, by [a pacemaker](../quick-tests.md).
- `TestADeviceTakesNothingFromAnothersTable` replaces the tests of a device beside another's history.
- The test of [884](884-dates-ahead-slow-a-till.md) allows two pages, and the sale reads two of six: the root, and the page with the bills. One old page more would fail it.
- `client/rush_test.go` still demands a read where it once forbade one, since a till in a rush must hear of a bar.
- The changes to the simulation and to the tests of recovery that [the reviews](../reviews.md) list have not been undone, nor have those of bug 435.
