# The review of thin lines

The first reviewer tried trickling liars and short spells, and found [3260](bugs/3260-a-trickling-liar-held-a-read.md) and [3261](bugs/3261-short-spells-ended-a-backlog.md). The second checked both fixes.

The second then simulated 300 random lines, with cuts, liars, flipped bits and stale early answers. None gave a panic, a wrong balance or a wrong fate.
Five never finished, with nodes that deflate nothing ([3320](bugs/3320-history-that-is-not-deflated.md)). Only 13 troubled cases, which include those five, were run with deflating nodes, and all passed. A script showed [3322](bugs/3322-a-silent-lapse-blames-the-committee.md).

`BenchmarkThinLines` ran the wallet in Chromium, and showed [3321](bugs/3321-a-slow-line-is-called-busy.md). The machine was crowded, and no packets were lost. Times run from the start of the sync, and bytes count both ways.

| Line | 25 payments and 25 receipts, twice | 1,000 payments | 1,000 lines of history |
|---|---|---|---|
| 3G | 1.3 to 1.4 s, 9.3 kB | 1.6 s | 1.5 s, 15 kB |
| 2G | 4.5 to 8.4 s, 13 to 17 kB | 19 s | 15 s, 37 kB |
| 56 kbit/s, cut every 6 s | 1.6 to 1.9 s, 13 to 18 kB | 7.6 s | 2.9 s, 15 kB |

With its history, the backlog took 68 to 80 kB. With round trips of 1 s, a routine sync took 2.1 to 2.4 s, since the page begins to connect while it loads.
