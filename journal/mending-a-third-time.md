# Mending, from b2efe785 on

This page follows [the second one](mending-again.md). Each bug's page has its cost. [The main job](the-main-job-under-faults.md) and [the crowd of payees](payees-on-one-machine.md) have their own runs.

`.ci/run` passed on b2efe785 with its temporary files in memory, and then on a fresh machine. Before that, the staff's sale in `business.py` had been changed to answer a request, since version 3 shows staff no typed payment.

## Testers

| Part, at b2efe785 | Finds | What held | Not tried |
|---|---|---|---|
| The core, with a record | 10 | 26,169 commands under 115 faults, half of the runs with two liars; 72 disk faults; two full lobbies. Its checker covers 33 promises, some in part, and caught 6 of 6 doctorings. | The wallet, power cuts, accepted losses, snapshots |
| Clients and connectors | 14 | 9,448 bills under 45 kills, 44 damages and 30 full disks; 464 faulted upgrades; 46 sales in two browsers under 29 kills | Liars, accepted losses, WebKit, cameras |
| The operator's tools | 4 | 60,901 payments through 22 changes of committee, 42 recoveries and both upgrades; 143,868 payments with a liar, from 7 nodes to 10 and back | Prometheus, systemd, power cuts, two liars |

Two finds were made twice, which leaves 26. New testers then tried the fixes, at 241d8791, and made 19 finds, of which 11 came from the fixes.

| Fixes | Finds, and those from the fixes | What became of them |
|---|---|---|
| The ledger, losses and caps | 4; 4 | The fixes of 2626 and 2629 left a payee unpaid, and were undone. A false warning is mended. A cost of 2623 is part of 423. |
| Bills and standing orders | 5; 3 | All are mended. The worst let two devices pay one request on a link of 160 ms. |
| What a device stores | 4; 1 | Three are mended, and 2666 is open again. |
| Files | 6; 3 | They are 2605 to 2610, and their scripts now pass. The worst paid 800.00 for 400.00. |

No tester has tried those last mends. The fixes of 2004 and 2681 were only read, and that of 2680 was not tried.

We had meant to give the reader of tables one simple rule, and it still goes by lists of words and by hints. Of 444 right files that were chosen to be hard, 2.0.0 refused none, b2efe785 118, and 241d8791 188. They were not run after the mends. Two older testers' scripts still fail, on totals and on right files that are refused.

The fix of 2453 adds a placeholder that exists only for the released tills. We kept it because it stops a wrong answer, and not so that they run.
A part of 419 is open by choice: closing it would confirm a sole device's payments before it syncs, which scripts for 2.0.0 do not expect.

## Leads that are left

- The wallet always gives an order's first day, so the check of 2651 never runs there. With the page's clock 400 days ahead, it offered to start in the next year.
- A sync just after midnight missed that day's standing order. Several commands' JSON leaves out `standing_unpaid`. `statement --to` trusts the reader's clock.
- The wallet once said "Still to pay" of a whole payment. `receive --request` refuses a link. A bill that is cancelled after a part is paid asks for the whole.
- The upgrade from 2.0.0 made a bill `confirmed` that had been made good, with no event. Losing only the notebook's head shuts the whole wallet. Faults in an upgrade can leave `.damaged-` files.
- After a loss, proposing an import of 80,000 rows again gives `inbox_full`, and by reading no snapshot is usable until the next checkpoint. `committee recover` said "Try again" for a lost handover.
- After an import of 2.0.0 is undone, a new `--ref` also needs `--out`. Publishing 2.0.0's console again breaks two of its pages. `NO 17` and `NR 17` count as one old number.
- A killed `init` leaves its key, so its folder must be removed. A node that a recovery left out once rejoined by itself. A bookkeeper's `balance` once timed out in a handover. We tried none of these three.

## Changed tests

| Test | Second reader |
|---|---|
| 2546, 2548, 2549 and 2702 | As strict. The cause of 2549 is still unproved. |
| `web/frozen_test.go` and `web/business_test.go` | They have their former strictness back, by their fixers' word. |
| Five tests and checks whose payer must not hear from the committee now give it no signal (2426) | As strict |
| The test of a count of 300 confirmations, which is gone, is replaced by one against the ledger's budget | None |
| The lab's restore also deletes the folder's trace, and two browser tests follow the second copy to its new store | The first is as strict. The others had none. |

## Runs

| Run | Result |
|---|---|
| `make check-outside SEED=9300417`, whole, at b2efe785 | Every part held, in 30 minutes. `faults` caught 84 of 88 doctorings, and had nothing for the other four. |
| `rebuilt.py`, seed 1, at b2efe785 | Its own rule took an empty backup for one with a gap. With that rule mended, the same record holds. |
| The tests of `internal/node` but its floods, at b2efe785, again and again with the race detector, beside other work | 302 passed and none failed, until we stopped them. |
| `.ci/run` at the first merge of the fixes | Two tests of imports failed, by 2603, which the new reader had brought. |
| `.ci/run` at 2516ae68, beside the testers, with a load of about 100 | `TestLong_ATabThatIsClearedAwayLosesNeitherAReceiptNorASheet` failed: Chromium opened a tab with no signal, and did not use the service worker. **We have not found the cause.** It passed 30 of 30 as copies side by side, ten of them with the worker stopped first. A trial that stopped the worker during the opening ran out of time. |
| The simulation at d42c84bd, which has the final ledger | 700 seeds from 8200000 up passed, and none failed, until we stopped it for CI. |
| `.ci/run` at c82abb43 | It passed in 34 minutes, and again on a fresh machine. |
| The seven outside checks of the command line, at c82abb43, seed 8672419 | All held, with both upgrades. |
| Browser tests on crowded cores | One failed by 2702. The new test of random damage hung once in WebKit, for a cause that is only guessed. It now kills the browser between pages, and 4 of 4 copies passed. |
| Single tests during the work | A new constant was missing from the frozen list. A fix of 2665 failed its own test, and was taken out. |
