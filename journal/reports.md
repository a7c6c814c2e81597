# Reports, search, and limits from a file

**The problem.** Stewards need lists drawn from all 300,000 accounts, in a browser, and blocks wait while a node reads the ledger.

**The choice.** A node looks at 25,000 accounts for each page, and returns only their first rows, with a count and a total. The steward's side joins twelve pages.
Each is an ordinary query that f+1 nodes sign. Trade by month cannot be worked out from the accounts, so the ledger keeps two sums for each month, which no rule reads.

| Option | Why not |
|---|---|
| Read every account, and pick in the client | It took 13 s on the command line, with no distance to the nodes. |
| One page for the whole ledger | Blocks would wait twelve times as long. A page takes 4 to 16 ms (`BenchmarkReport`). |
| An index for each report | Every sync would pay to keep it, and dormancy and dues change with time alone. Not built. |

## Measured

Seven nodes, 300,000 accounts and 915,000 devices, on one 32-core machine that other work kept busy (a load average of 70 to 200). There was no distance to the nodes; on a real link, add twelve round trips to each list.

| | Command line | Console, in Chromium |
|---|---|---|
| The first 100 of a list | 0.3 to 0.6 s (medians under load; 1.0 s at worst) | 0.4 to 0.7 s |
| Trade by month | 0.02 s | 0.1 s |
| 285,000 rows as CSV | 3.7 s | 10 s |
| A preview of 1,993 scattered limits | 0.1 s | 0.6 s |
| Setting 285,000 limits | 4.4 s | it takes 2,000 at most |

**What syncs pay.** While the lab made 250 syncs a second, four more devices timed theirs, and a steward ran reports without a pause in every other five seconds. This was one run, at less than the full burst.

| | Syncs | Median | p90 | p99 | Worst |
|---|---|---|---|---|---|
| No reports | 1,292 | 59 ms | 84 ms | 120 ms | 196 ms |
| 263 reports | 1,274 | 62 ms | 93 ms | 136 ms | 194 ms |

## What we got wrong

- The preview of limits first read whole pages of accounts around those in the file. For 1,993 scattered lines that was the whole ledger, and 13 s. Now it names the accounts that it wants.
- Reports first showed the limit in force, which stays above a lowered limit while there is debt. A report edited into a file of limits would have raised those again. They now show the limit as it was set.

## Limits

- The ledger does not know when an account was opened or last paid. So *dormant* goes by refills, and lists a new account until its first.
- An import's check for duplicates reads every name once for each 2,000 lines. Against 300,000 accounts, 2,000 lines took 0.4 s, and 300,000 took 60 s.
