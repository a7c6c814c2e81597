# Mending release 2.0.0

This page records the testing that followed the release of d2daf9ed, up to the first build with version 3 of the rules. Each bug from 2001 on has [a page](bugs), with its cost.

## The starting point

Two builds after d2daf9ed had failed CI. Their tree was kept as 18af7f7b, but it had changed version 2 in place, and could not replay that release's archives or open its devices. Those changes are now [version 3](bugs/2200-version-2-was-changed-in-place.md), or migrations.

Of the fourteen scripts that showed bugs at d2daf9ed, five passed at 18af7f7b: those of 2010, 2011, 2051, 2053 and 2073. The nine of 2015, 2016, 2017, 2022, 2050, 2052, 2055, 2056 and 2057 still failed.

## Testers

| Part, at 18af7f7b | Finds | What held | Not tried |
|---|---|---|---|
| The core, with a record of requests | 2201, 2203, 2204, 2262, 2303 | About 27,000 commands and 22,000 calls under kills, pauses, cuts, wipes and two liars; ten real snapshots | Liars in the lobby or in snapshots, power cuts, disasters, the burst. Its own checker was not tried on a doctored record. |
| Clients and connectors | 2220 to 2225, 2241, 2242, 2262, and a hole in 2012 | 5,353 payments under kills, moves and disk errors were each confirmed once. | Lying nodes, dropped replies, a truly full disk, expired grants, the offline wallet, the example shop |
| The operator's tools | 2201, 2202, 2300 to 2302, 2304 to 2306 | One run each of an upgrade from 1.0.0, a recovery from a mirror, restores under kills, and changes of committee | Liars, sustained load, alerts, a recovery while archives have gaps |

That makes 21 different bugs. New testers then tried the fixes.

| Fixes | Finds |
|---|---|
| Version 3, and 2072 | Four about imports across the upgrade (2054, 2206). Snapshots between builds, and a rush in a mixed committee, were not shown to work. |
| Files and statements | 2263 to 2268. That tester fixed them, so nobody else has tried those fixes. |
| Bills | Two regressions, now fixed: an unpaid bill was `confirmed`, and a paid one `refunded`. 2226, and a bill's `request` paid twice with signal (419), are open. The wallet was not tried. |
| Archives, and 2071 | 2307. The first fix of 2071 let a stolen phone restore a stolen key, which is fixed. |
| The table's two copies | 2244 to 2248. 2244 came from a fix, and destroyed a device's log. 1,934 runs with a fault at one step found only 2247. The browser was not tried. A first tester ran nothing to its end. |

No new tester has tried the partial fix of 251, the fixes of 2202, 2223 and 2224, or the fixes that answer this second table.

## Leads that are left

- `serve` may refill every 2 s, which seems more than a device's budget of bytes allows.
- `smallPayments` keeps one range, so two overflows a year apart hide every small payee's name between them.
- A `sync --wait` whose return fails may print none of its first visit's `standing_paid`.
- A mirror whose very last block is damaged drops that block's certificate.
- A failed backup's short copy passed `audit` once. A backup of 2.0.0 that was cut exactly between blocks restored short, with status 0.
- A batch still reads `1,250 wages` as 1.00, and passes over a row above its headings that has another separator. The old number `'71` does not match 71.
- Some files that 2.0.0 read rightly are now refused, such as one with the heading `Amount (tallies)`. Of 300 random honest lists of five members, 10 are taken to have a total, against 3 before.
- The wallet may show a payee's old name after a correction.
- `askAll` counts a witness as tried after one failed call (140).

## Changed tests

A second reader found that a limit for each step asked less than one for a whole test; [2002](bugs/2002-one-deadline-for-a-whole-test.md) says what was restored.
It also found that the test of a new till now passes slow paging, though it is stricter about pages fetched twice. The browsers' contract for rows now has a limit for each transaction, which another reader called weaker. Both remain so.
Go's timeout for a package went from 30 to 60 minutes. The end-to-end tests now run at most twelve committees at once, which has had no second reader.
Several new tests with processes missed their four starved copies. Four starved copies of the two new tests of paying in a browser all failed at the wallet's first load, and were not repeated.

## Failed runs

The load was mostly 50 to 130 on 32 cores, and reached 650. Other users of the host took up to 65% of the processor's time.

| Run | What failed |
|---|---|
| `make test` at 5dc24219 | It was void, since its programs had been built from an earlier commit. |
| `.ci/run` at d68b547b | The type checker found a missing import in the console. |
| `make test` and `make test-long` with the race detector, together, at f98d970a | Four were plain mistakes: a stale planted patch, a reminder that a test read as CSV, a bug missing from the page of limits, and a test that expected version 2. Five are put down to overload, since an fsync took 0.2 s: `TestUpFoundsNothingOnATakenPortAndDoesNotRunTwice`, `TestAnEmptiedFounderFindsTheCommitteeThatGrewFromItAlone`, `TestACopiedFolderStopsSaysSoAndCanBeRetired`, `TestHledgerAgreesWithTheCommitteesBalances` and `TestLong_LostDevicesHoldIsAdvancedAndRepaidAndItsSpendsAreStillConfirmed`. The last three depend on elapsed time, and still do. One more is under [2075](bugs/2075-a-stall-a-far-node-and-a-jam.md). |
| `.ci/run` at ed8c73ae | The partial fix of [972](bugs/972-a-network-slower-than-the-limits.md) slowed a node's rejoining, and failed a test. It was undone. |
| Seed 4430263 of the simulation, at ed8c73ae | It halted: [2074](bugs/2074-seed-4430263-halts.md). |
| The browser tests, on four starved cores | They timed out after 133 had passed. `TestLong_TheWrittenSiteWorksOffline…` failed once, for a reason unknown. |
| `checks/commands/business.py`, three times | `lobby` and `staff_till` each failed once under load, for a reason unknown. |
| The script of 2303 | It timed out under load. |
