# The review of the final fixes

A model that had written none of them tried to break the changes from d6857fc6 to 779e9772. It used the simulated networks of the Go tests, and ran no committee of processes.

## The bound of 110 s on two liars

[This test](review-of-the-final-fixes-plots.patch) plays random plots in a great crowd. Run it with `FROM` and `COUNT` set to its seeds. The liars are the first two nodes that a shop calls. They let it in or keep it at the door, answer slowly, dole out room, deny it, drop hand-ins or fall silent. Honest handshakes take from 0.15 to 3 s, and the shop has 2, 12 or 120 receipts. A delay is the time beyond that of the same run with no liars.

| Build | Plots | Delays of 110 s or more | The longest |
|---|---|---|---|
| Before | 3,642 | 4 | 212 s |
| After 4000 and 4001 | 5,700 | 1 | 110 s, whose receipts were all handed in by 99 s |

Random plots seldom meet the worst case, so we then played each cause with the worst luck.

| Bug | What the liars do | Before | After |
|---|---|---|---|
| [4000](bugs/4000-one-liar-passed-for-an-honest-node.md) | One makes the honest nodes look slow, and denies room twice. | 195 s | 88 s |
| [4001](bugs/4001-two-liars-passed-a-shop-between-them.md) | They pass the shop between them, on a slow line. | 259 s | 64 s |
| 4001 | They do so on a quick line, by hanging up. | 504 s | 95 s |
| [4002](bugs/4002-a-liar-that-hangs-up-draws-a-return-out.md) | One denies, and the other hangs up after each answer. | 118 s | 87 s, by a later fix that this review did not see |

None of these came from the fix of 3811. They have one root: the bound is a sum of separate timers, and nothing holds the sum. One deadline for a whole return would, but it needs a run in a real crowd.

No device spun. No plot took more than nine visits, or 31 connections to honest nodes. The most requests that honest nodes got was 122, for 120 receipts that a liar had dropped, which then go one by one.

## The dates of carried grants

We played 300 cases of [bug 3980](bugs/3980-a-lagging-estimate-lengthened-a-grant.md), before and after its fix, and let each grant run out. Clocks were from 400 days slow to 400 days fast, estimates lagged by up to three days, and trips took up to 12.
With a right clock, every grant now ends with the ledger's, to the hour. No case outlives it by more than before. Some with a wrong clock still do, as [limit 412](bugs/412-wrong-clocks.md) allows.
The cost is as that page says, and can be large: a clock ten days fast, with a trip of twelve, loses ten days of such a grant, where it lost none before. No money is at risk.

## Searches and messages

In 280 searches, paged by 1, 2, 3 and 7 with the cursor that the console and `--from` use, the result was always the sorted union of the two plain searches.
By reading, no key, error code or exit status has changed, and the two new keys are only added. No release's manual shows any of the changed sentences.

## Deletions

By reading, nothing that was deleted is stored or sent. `Till.InUse`, `Till.StoppedSince` and `Answer.Asked` were exported by releases, so a Go program that read them no longer compiles. No release's manual names them, and the changelog does.
The build of the nodes that lie about room was written before `client/transport`, and still compiles.

## The second reading of tests

| Change | Verdict |
|---|---|
| `TestInAGreatCrowdAPayeeLeavesTheQueuesToRefillsButNotForEver` | **It was looser.** Its limit of 12 knocks covered less time, so a device that knocked three times as often passed, where the old test caught twice as often. A fourth case now catches that. |
| `TestInAGreatCrowdALiarHoldsAPayeeUpFor110SecondsAtMost`, `e2e/inbox_test.go`, `web/proof_test.go` | Stricter. |
| `e2e/fronted_test.go`, the control of WebKit, and the tests that follow a moved name | As strict. None changes an assertion or a limit. |
| `a_grant_counts_from_when_it_was_asked_for`, and P5 | **Looser**, and it follows the specification's rule. It bounds the ledger's date by when a request was answered, and excuses any request but the newest, forgotten or not. Only the Go tests compare with the ledger's own date. No release had parcels. |
| The last repeats in `firm.py` | As strict on every answer, and stricter on each one's time. **Their total time now has no limit,** and no promise sets one. |
| The parcel liars, and `every_fault_and_lie_came` | Stricter. |
| `member_floods` | As strict. Its limit is the same, and the measured window has one more kind of sync. |
| `tamper.py`, `market.py`, `wire.py`, `run.py`, `selftest.py` | As strict. The old faults draw the same random numbers. |

The fixes of 3902, 3920 and 3940 were only read, and we found nothing in them.

## Fuzzers

Proofs of payment now have two, and a memo's body has one. Each ran for 90 s on one core, for 158,000 to 644,000 inputs, and found nothing.
