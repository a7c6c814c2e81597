# The main job under faults

Each run had one machine of 32 cores, nodes 30 ms apart, node 5 killed, and node 6 answering as late as it can. [Performance](../docs/performance.md) has the commands. Only the runs in bold broke a promise.

| Workload | Commit | Seed | The wait, p99 | The last receipt | The dead node was ready after |
|---|---|---|---|---|---|
| All of `reconnect.json` | b16f41dc | 5120931 | 1.7 s | 70.3 s | 112 s |
| The same | b2efe785 | 8340127 | 0.95 s | 41.5 s | 95 s |
| The same | c82abb43 | 8561203 | 0.95 s | 62.9 s | 98 s |
| `federation.json` at 0.3 | b16f41dc | 6230417 | 34.2 s | 105.4 s | 81 s |
| The same, three times | a7e87225 | 7345119 | 51.8, 18.4, 18.7 s | 103.7, 103.9, 102.8 s | 57, 32, 32 s |
| The same, three times | a7e87225 with the fix of [2005](bugs/2005-two-liars-delay-news-while-lobbies-are-full.md) | 7345119 | 24.5, 21.3, 20.6 s | 100.3, 100.6, 101.4 s | 67, 71, 59 s |
| The same, three times | b2efe785 | 8450331 | 53.0, 43.5, 11.4 s | **827 open, 263 open,** 101.9 s | 81, 68, 47 s |
| The same, three times | 2516ae68, with the fix of [2004](bugs/2004-payees-rested-while-the-nodes-stood-idle.md) | 8450331 | 17.0, 12.5, 9.6 s | 100.8, 98.3, 99.2 s | 68, 66, 53 s |
| The same, three times | d2daf9ed, release 2.0.0 | 9114027 | 100.7, 106.9, 106.1 s | **2.82, 2.79 and 1.46 million open** | 28, 24, 32 s |
| The same, three times | c82abb43 | 9114027 | 26.5, 69.6, 17.5 s | 101.3 s, **64,633 open,** 99.5 s | 70, 44, 64 s |

The six of seed 8450331 took turns, with 12.9 million receipts each. The machine grew quicker from run to run, so they prove little about the wait. A device made 6.06, 5.85 and 4.44 connections before the fix, and 5.04, 4.72 and 4.46 after.

The six of seed 9114027 took turns too, each under its own lab. Release 2.0.0 broke four promises in each run, and left some payments unconfirmed. c82abb43 broke two in its second run, in which its cores waited for the host four times as long as in the others. We kept only the name of the first, `receipts_settle`.

The runs at b16f41dc, and the burst at b2efe785, shared their machine with some compiling at the lowest priority. At b16f41dc, other users of the host took up to 17% of its time. Payees drew their receipts from the seed, and a receipt was signed only if it was handed in.

The federation's times were scaled as its accounts were, which asks for its true rate. The lab could not offer that: 5,600 to 244,000 actions began late in each run, so the committee met a smaller crowd.
Nothing larger was tried. These runs therefore say little about [bug 1500](bugs/1500-a-crowd-kept-its-own-overload-going.md), which showed at full size. The lab allows 120 s for the last receipt, so the margin is small.
