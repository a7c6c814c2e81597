# Mending, from c82abb43 on

This page follows [the third one](mending-a-third-time.md). Each bug's page has its cost. Those costs were counted or timed on a busy machine, and none was measured on an idle one. [The main job](the-main-job-under-faults.md) and [the crowd of payees](payees-on-one-machine.md) have their own runs.

## Testers

| Part, at c82abb43 | Finds | What held | Not tried |
|---|---|---|---|
| The core, with a record | 4 | 21,212 events under 23 faults, with two accepted losses, lying nodes and 61 copies; five nodes rebuilt from snapshots. Its checker covers 48 promises, some in part, and caught 15 of 15 doctorings. | Wrong clocks, disk faults, rushes |
| Clients and connectors | 4 | About 1,300 requests that were offered to two devices; 2,761 commands, upgrades and moves with a kill or a disk error; 22 kills of upgraded wallets | Firefox, WebKit, slow links, liars |
| The operator's tools | 7 | Four upgrades under load; 481 backups and audits across 56 handovers; five recoveries | A month's turn, disk damage, liars, the fix of 2681 at its limit |

The core's tester never achieved a bounce or a make-good under load, and did not check that its twinned nodes voted twice. The others had two and six void runs, by their own harnesses.

New testers then tried the fixes.

| Fixes | Finds, and those from the fixes | What became of them |
|---|---|---|
| Making good, losses and caps | 7; 4 | All are mended but the ledger's part of 2801. The worst was 2940. |
| Bills and storage | 2; 1 | One is mended, and the other is part of 2422. |
| Files, stamps and the operator's tools | 3; 2 | All are mended. |

We took out the fix of 2801 before that, on reading it. The last mends were given to one more tester, whose report came too late for this page. The fixes of 2861 and 2921 were only read, and those of 2821 and 2269 were not tried.

## Leads

Of the [earlier leads](mending-a-third-time.md#leads-that-are-left), these were real, and are fixed: 2821, 2840 to 2844, 2847, 2861 to 2863, 2920 and 2921. A node that a recovery left out keeps its seat, so it is right that it rejoins. A bookkeeper's read did not time out in 324 tries across ten handovers. These are left:

- After an accepted loss, a void proposal keeps its room in the inbox, so a large import must be finished with `orders.json`. That is now a stated limit, and no fix was tried.
- A running `serve` hears of an accepted loss only after about a minute, and calls a lost bill `confirmed` until then.
- After a loss, `surrender`, `pay --fetch` and paying a request restore no report of a theft; only a sync does. A second loss restores no pause unless the device has renewed its witness. A retired device's payment gets `ahead` if its sibling restores the retirement first. `device add` on a dropped folder that has not synced asks for another folder.
- `statement`, and the wallet's reads between syncs, do not cut a capped grant.
- When a handover is lost, `status` calls every archive whole, and the nodes log ten lines a second.
- A list of balances can still come twice under a new `--ref`, if most of its names and most of its balances have changed, or if two copies are checked before either is in (2820). In a rush, a sync can still call a receipt paid beside an older balance (2911).
- The console advises a reference for a second charge of dues, but has no field for one. `device move` leaves out `standing_unpaid`.
- Nobody settled these: whether a snapshot is usable just after a loss, whether 2.0.0's console works when it is published again, and why a move that 2.0.0 began needs `--out` after it is undone.

## Changed tests

| Test | Second reader |
|---|---|
| Random damage in WebKit, `harmBothCopies`, and the test of 2453 | As strict |
| `harmACopy`, and the test of the budget | Both had been weakened, and are mended. |
| The cases that were taken out of `sheets_test.go` and `table_test.go` | Five are back. The others are in the failing test of 2543. |
| A browser test's tab asks for its page again if Chromium gave up on the service worker after 30 s | Not as strict, so it was taken out. That test can still fail on a crowded machine. |
| Tests and the outside check that make a sale good now give its receipt number. The test of an unread stamp now expects the first opening to fail. | The model that merged them read only their descriptions. |

The test that had failed once with `ERR_INTERNET_DISCONNECTED` does so whenever the process of its frozen tab, which also runs the service worker, stands still for about 45 s. We did not find why it stood still.

## Runs

| Run | Result |
|---|---|
| `.ci/run` at a55a2ac8, the first merge, beside the testers | It passed, in 44 minutes. |
| The simulation at 03a99d2d, which has the final ledger and consensus | 2,000 seeds from 8400000 up passed. |
| `make check-outside`, whole, at 2800750c, which has the final code | Every part held on the seeds 9427103 and 9583361, with the upgrades from both releases. |
| Three of a tester's scripts about making good, on the last mends | They ran out of the 40 s that their fixer gave them. |
| Single tests during the work, with a load of 70 to 170 | The ledger's exhaustive model twice, and some browser tests four times, ran out of the time that their fixers gave them. First tries at 2847, 2848, 2270 and several new tests failed, and were mended. Fixes of 419 and 2425 broke other tests, and were taken out. |
