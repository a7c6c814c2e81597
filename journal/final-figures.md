# The figures of version 4

These runs are behind [the manual's figures](../docs/performance.md). All were at 22b7b423, on an otherwise idle 32-core virtual machine whose host had other tenants, with nodes 30 ms apart. None broke a promise, and none was repeated.
The fixes of bugs 3920, 4000 to 4002 and 4021 came later. *The host's wait* is how long our processors waited in all for the host's.

## The whole burst

| | Seed | The wait: median; p99, ms | Informed, p99, ms | Settled: median; p99, s | In one visit | Connections | A node's CPU, s | The host's wait, s |
|---|---|---|---|---|---|---|---|---|
| No faults | 5400301 | 368; 815 | 992 | 0.67; 104 | 84% | 1.47 | 624 | 82 |
| One dead, one lying | 5400302 | 394; 1,031 | 1,159 | 0.73; 100 | 85% | 1.91 | 685 | 13 |

At 5882af4f the run with no faults had a wait of 649 ms, settled in 173 s at p99, and made 2.78 connections. So [more room for hand-ins](room-for-returns.md) seems to have moved time from payees to refills. The hosts and seeds differed.

## Against release 3.0.0

e6c21ae5 is that release with the new measure. Each build ran under its own lab, in turn, with seeds 5400400 to 5400402. The host's wait was 194, 40 and 32 s for the release, and 128, 69 and 103 s for this build.
The manual has the table. The federation's slowest vendor was informed in 10.1, 6.2 and 7.5 s then, and in 11.5, 10.3 and 10.6 s now.
[An earlier comparison](room-for-returns.md#what-it-costs-on-one-machine), in which this design had the quieter host, found the two informed about equally soon. The host decides that figure more than the build does.

## Against the baseline and the plain design

The same seeds, with [the baseline's lab changed as before](baseline.md#measuring-it-again). The host's wait was 282, 177 and 46 s in the turns of be3c238 and `bench/plain`. It was 1,341, 416 and 126 s in this build's, which also had the runs with far nodes, slow disks and liars.

## What got worse

- **A tenth of the burst in one second.** The wait was 6.3 s with the lobby, and is 8.1 to 11.8 s. The last receipt took 14 s, and takes 50 to 56. A node's CPU for a device was 1.4 ms, and is 1.9 to 2.3. These did not run in turn, but the quietest run shows it too.
  We infer that payees now hand in logs that their payers would have brought seconds later, and that a payee who is put off in a crowd stays away for up to 48 s, however soon the crowd ends.
- **Two liars** make the wait 1.4 to 1.5 s, where it was 0.9 to 1.5. We did not look for the cause.
- **A node's CPU in the burst did not fall,** and the target was 0.7.

## The simulation

2,000 new seeds from 5400001 passed at 779e9772, at 10.6 s of CPU each. They had 1,982 liars, 4,234 kills, 8,445 power cuts and 44,964 relays.

## What the manual gave before

These are from before payees settled in one visit. [The journal](full-size.md) has their details.

| Workload | What happened |
|---|---|
| `all-at-once.json` at d92774d5: the whole burst in one second | No promise was broken. The wait was 42 s, and the last receipt settled after 74 s. |
| `reconnect.json` at d92774d5, with a process for each of 200,000 devices on 46 machines, and two nodes without power for a minute | The wait was 510 ms, devices were informed in 672 ms, and the last receipt settled after 27.8 s. No promise was broken. |

### Against earlier versions

Each pair of versions ran in turn, three times, and each under its own lab. The older labs made payments with no notes, so we added notes to them. They still ask less of a node than today's lab does. [The journal](baseline.md#the-last-comparisons) says how, and names the commits.

| Load, and the older version | Measure | Then | Now |
|---|---|---|---|
| `reconnect-tenth`; release 1.0.0 | The wait, ms | 425, 373, 367 | 391, 391, 388 |
| | Until informed, ms | 667, 635, 631 | 655, 657, 657 |
| | The last receipt, s | 82, 83, 83 | 16, 26, 23 |
| | A node's CPU for a device, ms | 7.7, 6.8, 6.8 | 2.9, 2.9, 2.8 |
| `all-at-once-tenth`, 20,000 full logs in one second; the reference, 8af5801a, which is close to that release | The wait, s | 22.9, 16.8, 15.3 | 6.3, 6.3, 6.4 |
| | Until informed, s | 90, 84, 83 | 7.5, 8.0, 7.6 |
| | The last receipt, s | 93, 87, 85 | 14, 14, 14 |
| | A node's CPU for a device, ms | 6.10, 5.35, 5.17 | 1.39, 1.45, 1.37 |
| `small-syncs`, 2,000 a second; the reference | The wait, ms | 408, 402, 399 | 471, 569, 1,003 |
| | A node's CPU for a device, µs | 714, 706, 694 | 477, 467, 500 |
| 30 s of `burst.json`, which has no receipts; the first version, be3c238 | The wait, ms | 502, 479, 514 | 399, 389, 389 |
| | A node's CPU for a device, ms | 4.4, 3.9, 3.8 | 2.1, 2.0, 2.0 |

A small sync waits longer, because nodes now make fewer blocks. The journal marks the runs that a busy host slowed.

### Far nodes, slow disks and liars

`make bench BENCH=NAME` plays 30 s of the burst's rate. Up to four ran at a time on one machine: the two with slow disks at 92bed13a, and the others at 8c18c99c.

| Name | Conditions | Target | The wait, s |
|---|---|---|---|
| `far-apart` | All nodes are 300 ms apart, and two are dead. | 4 s | 1.78, 1.72, 2.08 |
| `slow-disks` | Every fsync takes 0.3 s. | 4 s | 3.73, 3.71, 3.75 |
| `slowest-disks` | Every fsync takes 2 s, under 7 syncs a second for 90 s. | 30 s | 36.4, 36.4, 36.4 |
| `lie-slow` | Two nodes lie. Each node has 2 cores and 100 Mbit/s. | 1 s | 1.24, 1.53, 1.12 |
| `lie-split` | The same. | 1 s | 0.94 to 1.36, in twelve runs |
| `lie-flood+lie-withhold+lie-greedy` | The same. | 1 s | 1.01, 0.97, 1.07 |

Six runs with liars on a less crowded machine gave 0.92 to 1.56 s. One earlier run of `lie-split` gave 5.24 s, and [its cause is unknown](known-liars.md#measured-again). `two-liars` runs every lie.

The till's figures are from c289e1d7, the shop's from e38b3340, and a sale in a folder's from b2efe785, where release 2.0.0 took 4.8 ms and 1,757 bytes. The overload's are from 0c10d6da.
