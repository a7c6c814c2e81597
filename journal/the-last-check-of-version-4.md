# The last check of version 4

After the last fixes we ran all 14 parts of `make check-outside` at d865f5da, on the new seeds 5400701 and 5400702. Fourteen ran at a time, beside the simulation, so the load average was from 90 to 146 on 32 cores. That was our mistake: the checks are made for about four cores each.
Only the fix of bug 4021 came later. **Five of the 28 runs failed, and none of them by a wrong answer.**

| Part | Seed 5400701 | Seed 5400702 |
|---|---|---|
| `faults`, `mirror`, `business`, `orders`, `losses`, `tills`, `disputes` | Held. | Held. |
| The upgrade under load from each of the three releases | Held. | Held. |
| `crowds` | Held, with 4,216 receipts put off. | **Failed,** by two mistakes of the checker. |
| `snapshots` | Held. | **Failed,** by a mistake of the harness. |
| `parcels` | Held. | **Failed,** by a mistake of the harness. |
| `rebuilt` | **Failed,** by [bug 4021](bugs/4021-short-segments-used-the-budget-for-a-logs-end.md). With its fix, the same seed held. | **Failed,** since a rebuild was too slow. |

The simulation passed 2,000 new seeds from 5400001 at 779e9772, and 2,000 more from 5410001 at 04158904.

## The failures

**`rebuilt` gave up on a node after 240 s, and the cause is not fixed.** The node was voting, served syncs after 157 s, and was fetching its last 942 blocks steadily. The node before it had taken 190 s.
All of this ledger's history is recent, so a node goes through it twice: once [for syncs](recent-history.md), and once for its archive. Both are paced to a third of its line, and we infer that a starved machine makes the line look narrow. Earlier runs on less crowded cores held.

**`crowds` said that an escrow was wrong, and it was right.** A restored backup gave its grant back, the answer was lost, and its payees' hand-ins later drew on the grant again. The checker saw the same grant before and after, and took it to have stood in between.
The archive has the release at height 331, and the reading was at 360. We first let the rule accept either figure. A second reader found that looser, since the checker knows when a release was signed and not when it was ordered, so we took that back. **The rule can still raise this false alarm.** To mend it, the checker must read the release's height from an archive.

**It also missed a doctored record.** We guessed that the doctoring had picked a receipt that the thinned record lacked, and a second reader agreed, but mending that changed nothing. It had looked the payee's statement up by number, in books that leave numbers out, and so had doubled nothing. That is mended, and the same record now shows the doctoring.

**`snapshots` restored a node from a backup that had been refused.** The node had been still fetching its history, and `restore` rightly refused the unfinished copy. The harness then stopped with two nodes down, so a change of committee waited too. It now restores only from a backup that has succeeded. A second reader found that as strict.

**`parcels` changed the secret 23 times, where it meant to do so once.** It repeats `secret change --again` until it hears of success, and on the crowded machine many tries took effect unheard. A receipt carries eight handovers at most, so a till that had missed more kept three receipts as pending with `unknown_committee`, as the rules of money say. All three were confirmed. The harness is not mended.

## The last fixes' cost

A tenth of the federation ran in turn at 22b7b423 and at d865f5da, which has the fixes of bugs 3920 and 4000 to 4002, with seeds 5400500 to 5400502. No difference shows, and no promise was broken.

| | 22b7b423 | d865f5da |
|---|---|---|
| The wait, p99, s | 42.9, 10.8, 7.7 | 9.1, 9.0, 9.8 |
| Informed, p99, s | 43.7, 18.4, 9.8 | 12.4, 11.6, 13.3 |
| Settled, p99, s | 59, 47, 44 | 45, 46, 44 |
| A node's CPU, s | 101, 98, 94 | 95, 92, 98 |
| The host's wait, s | 970, 37, 10 | 66, 35, 3 |
