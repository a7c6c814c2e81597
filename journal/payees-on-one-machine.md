# Returning payees on one machine

[Bug 1500](bugs/1500-a-crowd-kept-its-own-overload-going.md) had shown only with a million devices. `bench/payees.py`, which is in the history at a6f840cf, showed receipts that do not settle with 20,000 to 30,000, on the unchanged programs.

    unshare --net --map-root-user bench/payees.py bin 24000 --rush 55 --seed 2

Each node has 400 seats and a listen queue of 128. When the last payer is due, all seven are moved to one core, and the devices to the others. The committee then answers about 500 reads a second.
The lobby's own numbers are not scaled down, and no node was dead or lying. So these runs show mechanisms, and prove nothing about the full size.

In the tables, a time is when the last receipt settled, and a percentage is the receipts that were open after two minutes. A star marks a run whose refills had fallen over a minute behind, which is [another failure](#a-rush-that-overloads-the-machine).
Four sizes ran side by side, on separate cores of an otherwise idle 32-core machine, and the builds took turns.

## The nodes stood idle while receipts were open

These had seed 1.

| Payees | Cores | b2efe785 | With a paced door |
|---|---|---|---|
| 5,000 | 5 | 29, 24, 24 s | 24, 24, 24 s |
| 10,000 | 6 | 70, 38, 35 s | 37, 66, 37 s |
| 20,000 | 9 | 0.02%, 79 s, 79 s | 80 s, 0.05%, 80 s |
| 30,000 | 12 | 31.7%\*, 14.6%, 12.0% | 15.5%, 17.7%, 15.6% |

We had expected handshakes in vain to be the cause. So the paced door let every payee read that got in after a rush, and held the rest back in the kernel's queue. It gained nothing, and was not kept.
At every size the nodes accepted 0.8 to 1.1 connections for each read. But the lobby's limit of 640 readers can hardly be reached by so slow a node, so that guess is still untested for large ones.

The cause was in the devices. These are the committee's reads a second, for each ten seconds of the third run with 30,000:

    134 481 538 522 526 294 543 558 19 0 6 117

A payee whose calls timed out rested for three fifths to all of the time for which they had been failing. All payees began to fail together, so they all rested together, and for longer each time. That is [bug 2004](bugs/2004-payees-rested-while-the-nodes-stood-idle.md).

## With payees who keep calling

These had seed 2.

| Payees | Cores | b2efe785 | With the fix (7f735395) |
|---|---|---|---|
| 20,000 | 8 | 0.02%, 78 s, 80 s | 77 s, 81 s, 6.7%\* |
| 24,000, in a rush of 55 s | 9 | 50.1%\*, 0.13%, 2.8% | 84 s, 80 s, 4.1%\* |
| 14,000 | 3 | 24.6%\*, 7.8%\*, 19.8%\* | 1.7%\*, 19.4%\*, 27.9%\* |
| 30,000 | 12 | 30, 4, 4 s | 0, 4, 6 s |

Of the first two rows' runs with no star, three of five broke `receipts_settle` before, and none of four after. The host was busy in the first run of the old build, and in the third of the new.
The last row says nothing, since no crowd was left at its end. We infer that its payees handed their receipts in before any rush began. **The 30,000 of seed 1 were not run with the fix.**

`client/returns_test.go` has a model on virtual time, with the real client and slow nodes. This is when its last payee read, before and after the fix, in single runs with queues that take three seconds.

| The crowd's work | No node silent | One | Two |
|---|---|---|---|
| 30 s | 37; 36 s | 74; 41 s | 81; 50 s |
| 50 s | 80; 61 s | 143; 82 s | 240; 92 s |
| 70 s | 149; 85 s | 227; 107 s | 338; 107 s |
| 90 s | 155; 113 s | 248; 137 s | 336; 145 s |
| 100 s | 237; 123 s | 250; 138 s | 341; 196 s |

## A rush that overloads the machine

In the starred runs, the committee answered as few as 12 to 60 reads a second for half a minute or more, and in most some devices had no refill by the deadline. Both builds do that.
With 14,000 payees on three cores, 1,574, 16 and 1,074 refills were unfinished before the fix, and 251, 1,857 and 2,741 after. Payees who keep calling may crowd refills out, and these runs are too few to tell.

We have found only [part of the cause](#payees-with-no-seat-come-back-too-soon). By reading, each node asks up to 666 payees a second back during a rush, and lets about a thousand read at once, whatever its size. A node with a seventh of a core can do neither.

These single runs had seed 1 and five cores of a shared machine. Other work was heavy in all but the first row, and the lab itself began rounds 27 to 46 s late in the starred runs that we looked at.

| Payees | Rush | Queue | Result |
|---|---|---|---|
| 15,000 | 50 s | 128 | b2efe785: 77 s. The paced door: 76 s. |
| 15,000 | 50 s | 128 | d2daf9ed: 107 s. The fix: 35.5%\*. |
| 22,000 | 90 s | 128 | b2efe785: 63.4%\*. The fix: 17.2%\*. |
| 20,000 | 60 s | 4,096 | b2efe785: 26.8%\*. The fix: 24.5%\*. Both changes: 32.4%\*. |

With the long queue, the kernel accepted three to five connections for each read. These runs also found [bug 2680](bugs/2680-a-failed-sync-said-that-there-was-no-news.md).

## Release 2.0.0 clears a rush that c82abb43 does not

A model that tested the operator's tools ran 7,000 payees with seed 11, on four cores of a busy machine, in this order. Each build had its own lab, devices, nodes and rules. An idle committee ran beside the first.

| Build | Receipts open | Syncs unfinished | Bytes up and connections, for each device | The lab's CPU and lateness (p99) |
|---|---|---|---|---|
| c82abb43 | 23% | 975 | 90,741; 9.6 | 224 s; 33 s |
| c82abb43 | 56% | 1,992 | 83,553; 10.0 | 272 s; 53 s |
| 2.0.0 (d2daf9ed) | None after 78 s | 0 | 14,890; 6.7 | 134 s; 0.4 s |
| c82abb43 | 47% | 2,136 | 65,824; 11.0 | 254 s; 47 s |

We repeated that on the idle machine, with eight sizes side by side on four cores each. The builds took turns, three times. Bold runs broke a promise. A dash is a run that had no result when we ended it after 300 s, which we count as a jam.

| Payees | Build | Last receipt, or those open | Syncs unfinished | The wait, s | kB up | The lab's CPU, s | Its lateness, s |
|---|---|---|---|---|---|---|---|
| 6,000 | 2.0.0 | 62, 27, 58 s | 0, 0, 0 | 1.7, 0.7, 0.8 | 10, 9, 9 | 72, 54, 61 | 0.14, 0.01, 0.02 |
| | c82abb43 | 94, 45, 43 s | 0, 0, 0 | 81, 2.8, 2.8 | 46, 14, 15 | 134, 79, 78 | 20, 0.9, 1.0 |
| 7,000 | 2.0.0 | 66, 35, 63 s | 0, 0, 0 | 1.7, 0.7, 0.9 | 11, 9, 9 | 83, 62, 68 | 0.15, 0.01, 0.02 |
| | c82abb43 | 48, 46, 43 s | 0, 0, 0 | 4.9, 3.7, 3.2 | 16, 15, 15 | 95, 90, 88 | 3.1, 1.7, 1.4 |
| 8,000 | 2.0.0 | 68, 41, 61 s | 0, 0, 0 | 2.1, 0.7, 1.0 | 11, 9, 10 | 93, 68, 76 | 0.18, 0.01, 0.04 |
| | c82abb43 | **0.16%, 0.06%,** 48 s | 10, 5, 0 | 122, 121, 4.0 | 65, 63, 16 | 196, 183, 101 | 40, 34, 2.4 |
| 9,000 | 2.0.0 | 73, 65, 67 s | 0, 0, 0 | 2.9, 0.8, 1.0 | 12, 9, 10 | 105, 74, 87 | 0.30, 0.02, 0.05 |
| | c82abb43 | **4.4%, 0.09%, 117 s** | 178, 4, 1 | ∞, 108, 102 | 71, 46, 49 | 228, 178, 176 | 33, 25, 25 |
| 10,500 | 2.0.0 | 68, 45, 69 s | 0, 0, 0 | 6.8, 0.9, 1.6 | 13, 10, 12 | 125, 84, 101 | 0.66, 0.03, 0.16 |
| | c82abb43 | **4.4%, 4.0%,** 117 s | 151, 199, 0 | ∞, ∞, 110 | 56, 55, 46 | 229, 219, 188 | 34, 33, 28 |
| 12,000 | 2.0.0 | **0.38%,** 63 s, 72 s | 0, 0, 0 | 108, 2.2, 2.7 | 42, 11, 13 | 243, 100, 118 | 2.3, 0.15, 0.23 |
| | c82abb43 | **31%, 11%, 3.2%** | 2,164, 702, 43 | ∞, ∞, 123 | 55, 44, 47 | 248, 217, 222 | 42, 31, 11 |
| 15,000 | 2.0.0 | –, 71, 117 s | –, 0, 0 | –, 6.7, 76 | –, 13, 25 | –, 132, 206 | –, 0.61, 3.6 |
| | c82abb43 | **21%, 15%, 24%** | 2,432, 1,664, 2,840 | ∞, ∞, ∞ | 42, 38, 48 | 251, 233, 252 | 44, 40, 44 |
| 18,000 | 2.0.0 | –, –, – | | | | | |
| | c82abb43 | **34%, 31%, 11%** | 4,923, 4,532, 1,432 | ∞, ∞, ∞ | 34, 33, 36 | 252, 242, 239 | 48, 47, 46 |

**This is a regression.** With up to 10,500 payees, the wait was over a minute in none of the release's 15 runs, and in 9 of c82abb43's 15. The release begins to jam at 12,000 to 15,000, and c82abb43 at about 8,000.
The cores waited for their host for 111, 1 and 78 s in the release's turns, and for 110, 203 and 217 s in the others. The first pair was even in that, and shows the same gap.

### Payees with no seat come back too soon

We then ran only the rush, six times for each of four builds, and read the counters when the last payer was due. These are the connections that the kernel had accepted, in thousands.

| Build | 6,000 payees | 9,000 payees | Seated at that moment |
|---|---|---|---|
| 2.0.0 | 13.7, 13.8, 14.3, 13.5, 13.7, 13.7 | 21.7, 26.8, 26.1, 23.8, 22.0, 20.1 | 2,770 to 2,797 |
| c82abb43 | 23.9, 25.5, 25.8, 25.1, 24.2, 23.8 | 39.3, 40.3, 40.0, 40.4, 38.4, 38.5 | 0 to 18 |
| The same, without the lab's new `runtime.Gosched` | 24.6, 25.0, 25.6, 26.4, 23.6, 22.9 | 37.7, 41.2, 42.5, 45.8, 40.0, 41.7 | 0 to 7 |
| c82abb43, with `soonestReturn` 30 s and `latestReturn` 50 s | 17.2, 17.6, 18.5, 17.6, 16.0, 16.3 | 27.7, 27.8, 29.2, 27.5, 25.4, 24.0 | 0 |

The last row changes only the node, and removes about 70% of the extra connections.
By reading, a payee of 2.0.0 with no seat stayed away until 16 to 23 s after its own guess of the rush's end. Since 18af7f7b it comes back 2 to 20 s after the node's forecast.
A forecast takes 255 payees with over 100 receipts each, and these have fewer. With no forecast, the node acts as if the rush were ending now.

Those two numbers were an experiment, and are no fix: we did not run them to the end, or measure how they delay receipts after a short rush. We also do not know why the seats were empty.
