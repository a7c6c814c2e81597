# Runs under faults

These are the runs behind [the summary of what faults cost](../docs/performance.md#what-faults-cost), each with its commit.

In every run on this page the [checker](../docs/promises.md) found no promise broken: **no saved spend and no
confirmation was lost, and no operator was needed.** Faults cost only waiting. In the runs that measured
each fault by itself, no sync of the main load took as long as 2 s while five of the seven nodes could reach each other.
With fewer, syncs waited for the fault to end, and then up to 5 s more. [Liars on thin lines](#thin-links-and-power-cuts-of-all-seven) cost more. Paying was never affected.

## The check of 5bcc30f

All of this section ran on 5bcc30f, after the last fix of that time, with seeds that had not been used before, and was run by a model that
wrote none of the system. Nothing failed, and nothing was run twice. The other sections name their own commits.

**On separate machines**, set up as in the next section. Each run is a minute of load, with its faults one after another. A power
cut lasts 2 to 4 s for three or seven nodes. Liars lie throughout, collude, and reach both sides of a partition.

| Load, seed | Faults | What was checked | Waits: p50, p99, max |
|---|---|---|---|
| `under-faults.json`, 9301 | Power cuts on one node, three and all seven; three cut off from four for 5 s | 9,010,987 spends; 0.08% refused | 0.2, 6.6, 8.9 s |
| The same with 20 s grants, 9302 | Two nodes `lie-split` and `lie-yes`; the honest parted three from two for 8 s; power cuts on one and all seven | 9,006,958 spends; 0.13% refused; devices rejected 8,409 lies | 0.4, 6.7, 11.5 s |
| A [market](../docs/promises.md#the-market) of 400 accounts with 20 s grants, 9303 | Power cuts on one, three and all seven; two cut off for 8 s | 2.3 million spends, 28,196 receipts, 6,253 orders, 35,862 reads | not measured |
| The same, 9304 | Two nodes `lie-junk` and `lie-split`; the honest parted for 6 s; power cuts on three and all seven | 2.1 million spends, 24,827 receipts, 5,469 orders, 31,250 reads; clients rejected 55,255 lies | not measured |
| 32 real `tallyline` devices | Their machine lost power 8 times, and all seven nodes once | 22,316 saved payments, each once and in order on every node; 32 more were saved as the power failed | not measured |

**On one machine at a time:**

| What | Seeds | Faults | What was checked |
|---|---|---|---|
| `soak` | 465: 7001-7030, and runs of about 22 from 110001, 111001, 113001 and so on | 2,213 | 5.6 million spends, 1.5 million syncs |
| `market` | 215, from 109001, 112001 and so on; and 6001-6004 with 400 accounts | 1,091 in the 215, of which 109 had liars | in the 215: 36 million spends, 466,000 receipts, 100,000 orders, 535,000 reads |
| `market` with two liars of each of the seven kinds, a partition, and all nodes killed | 5002 | 21 | 1.1 million spends, 14,444 receipts |
| `workloads/corners/`, and four more of their kind | 5001 | 139 | 939,037 spends |
| `burst-with-faults.json` at a tenth of its size and time | 8101 | a liar, and a node killed | 10 million spends, none refused; p99 717 ms |
| The [planted bugs](../docs/promises.md#the-checker-can-fail) | | | all 20 caught, and nothing found without one |

In the 215 markets, 45,878 receipts settled although their payer was never seen again, and 7,889 were refused because a copied
device had paid twice; each such device was barred. Payees turned down 112 of the 466,000 receipts from payers who had
done nothing wrong by them, for reasons that were then allowed: 24 whose grant was within a second of expiring, and 88 that answered no
invoice, just after a change of committee that the payee had missed. Those payments were saved all the same, so such receipts are
now [kept as pending](receipt-fates.md).

## The check of 4fe5853

A model that wrote none of the system recorded what real clients sent and got back while nodes failed, and judged the record with 25 checks of their own. There were two seeds, each run once,
with 14 faults and about 20,000 commands each. Seed 562084 passed all 25. **Seed 489384 failed one clause of one check:** two `device add --replace` commands timed out
while the committee was confirming blocks. Each device was enrolled exactly once, so no promise was broken. The checker's own proxy was starved of CPU at the time, which is the
likely cause, but that was not shown, and the run stands as failed.

## The check of 402feeb

Two models that saw the documents and no code wrote a client, a recorder and 46 checks. [Their own runs](reviews.md) failed on defects in repeating a steward's command, which were then fixed.
Their programs ran unchanged after the last fix, with seeds 8841203 and 8849551, once each, and **every check held**. So it did at 8c26eee, with seeds 7310541 and 7319877.

In each run 113 devices pay and sync on one machine while up to all seven nodes are killed, paused or parted, two lose their disks and lie to clients, and the stewards, the committee and the secret are changed.
Then stewards' commands are cut off and run again. There were no liars inside consensus, no real power cuts and no wrong clocks.

## Thin links, and power cuts of all seven

Seven 2-core machines in three sites 30 ms apart, at ff55670. Each had 1,000 disk operations a second, and one line for peers and devices together. An 8-core machine ran the devices.
Each row is a single run, with seeds 23001 to 23004; a power cut lasts 3 s. Every sync finished, and the checker found no promise broken.

| Load | Lines | Faults | Waits: p50, p99, max |
|---|---|---|---|
| `under-faults.json` | 50 Mbit/s | two power cuts of all seven | 0.3, 6.2, 11 s |
| The same | 50 Mbit/s | one such cut; two liars fetch greedily, fill their own lines, and fall behind | 0.5, 7.6, 19 s |
| The same | 50 Mbit/s, and no limit for the liars | one such cut; two liars flood three nodes, starve two, and fetch greedily | 2.6, 22, 28 s |
| `thin-line.json`: 20,000 syncs in 10 s | 20 Mbit/s | none; that is three times what the lines carry | 11, 21, 28 s |

At 84d5379 the third row was 12, 49 and 61 s, though there the devices' machine was overloaded too.

At 4c2d646, on such machines with lines of 20 Mbit/s, all seven lost power for 5 s in the middle of a tenth of `reconnect.json`, at its full rate (seed 508, one run).
All 10,052,631 spends were confirmed, every receipt settled, and no promise was broken. The waits were 1.9, 12 and 14 s: those lines leave so little room that the backlog lasted until the burst ended.
Afterwards, while the checker read every node's whole history over those lines, one node reported for 3 s that nothing was being confirmed. A steward's reads have no allowance.

## On separate machines

Seven 4-core virtual machines ran one node each, and an 8-core one ran the devices, as two shards. The
load is [`workloads/under-faults.json`](../workloads/under-faults.json): 18,000 devices on 50 ms links
hand over 500 spends each within a minute, which is 150,000 spends a second, nine tenths of the full
burst's rate. Beside them some 700 devices with small limits spend, surrender, crash, replay and lose
signal. The waits are those of the 18,000, none of whose spends was refused; 0.07% to 0.13% of all
spends were, all on the small limits.

A power cut kills the programs and drops every write that was not fsynced. Each row is a single run,
or a part of one, and these machines' speeds vary by up to a factor of two.

| Fault | Waits of syncs due at | p50 ms | p99 ms | max ms | Lost | Commit, seed |
|---|---|---|---|---|---|---|
| None | 0-60 s | 245 | 452 | 764 | nothing | be02b9c, 9101 |
| **With a quorum left** | | | | | | |
| Power cut on one node, for 10 s | 2-22 s | 240 | 582 | 1,009 | nothing | 4308868, 9202 |
| Two nodes cut off from five, for 10 s | 22-42 s | 251 | 1,600 | 1,716 | nothing | the same run |
| Two nodes frozen, for 10 s | 42-60 s | 273 | 1,701 | 1,945 | nothing | the same run |
| Two nodes hear the rest but are not heard, for 12 s | 4-21 s | 219 | 1,599 | 1,705 | nothing | 5999868, 9104 |
| Two nodes are heard but hear nothing, for 12 s | 21-39 s | 226 | 1,075 | 1,686 | nothing | the same run |
| A machine destroyed; 38 s later a new one starts with only its key | 0-60 s | 226 | 994 | 1,321 | its disk, fetched again in 2 s | 4308868, 9201 |
| Two clocks an hour ahead and two an hour behind, for 35 s; grants last 20 s | 0-60 s | 216 | 639 | 1,089 | nothing | 5999868, 9105 |
| 80 ms between nodes, and 1% of packets lost each way | 0-60 s | 495 | 689 | 1,067 | nothing | 5999868, 9106 |
| **With no quorum** | | | | | | |
| Three nodes cut off from four, for 5 s | 2-22 s | 250 | 5,287 | 5,554 | nothing | 4308868, 9203 |
| Three nodes frozen, for 5 s | 22-42 s | 263 | 5,306 | 5,505 | nothing | the same run |
| Power cut on all seven, for 5 s | 42-60 s | 301 | 8,874 | 10,041 | nothing | the same run |
| Three nodes hear the rest but are not heard, for 5 s | 39-60 s | 234 | 5,605 | 5,977 | nothing | 5999868, 9104 |
| Power cut on three nodes, twice, for 5 s | 0-60 s | 215 | 7,436 | 9,099 | nothing | 5999868, 9103 |
| Power cut on all seven, three times, for 3 s | 0-60 s | 242 | 5,302 | 5,992 | nothing | be02b9c, 9102 |
| Disks capped at 400 operations a second, a partition, and five power cuts, two of them 2 s after a restart | 0-60 s | 533 | 9,054 | 11,075 | nothing | 5999868, 9107 |

To repeat one, follow "Many machines" in [lab.md](../docs/lab.md), and do the fault with your own means while
the shards play. be02b9c is from before the engine ordered digests.

### A machine of real devices loses power

[`lab/power_cuts.py`](../lab/power_cuts.py) kept 32 devices paying and syncing, each
command a real `tallyline` process, while their machine lost power 15 times in about a minute (21c7475).
All 4,517 payments that `pay` had reported saved were found once, in order, on each of the seven nodes.
No log was damaged and no payment refused.

Another 92 had been saved, but the power failed before anyone saw `pay` say so. They were confirmed too.
**After a crash in the middle of a payment, look at `tallyline payments` before paying again.**

### The power cuts are real

Both tests were run once more on a build without its fsyncs. The first power cut left a device with
`corrupt_log`. It left the committee unable to recover its archive, so that it answered nobody, and the
run failed.

## On one machine

`tallyline-lab soak` draws devices' actions and overlapping faults from a seed: up to two liars or
damaged disks, kills, pauses, partitions and changes of committee.

| Seeds | Commit | Faults | Result |
|---|---|---|---|
| 1-204 | 5999868 | 1,007 | 200 kept every promise. In 77, 87, 115 and 130 a node could not start, because the lab had picked a port that the kernel also gave out. |
| those four, with that mended | 21c7475 | 18 | all kept every promise |
| 1001-1100, 1121-1240 | 21c7475 | 1,065 | all 220 kept every promise |

What each kind of lie and abuse costs honest devices is in [journal/liars.md](liars.md), and
the bugs that fault tests found are in [journal/bugs.md](bugs.md).

## The runbook

[The runbook](../docs/operations.md) was followed at `1756b0a` on eleven machines: eight operators and three stewards, each making its own key. They
founded a ledger and then, while one device paid and synced 88 times with no failure, restarted every node in turn, backed one up,
audited and restored it, replaced another, and exported the books. Those machines did not run systemd and had no public names, so the
unit's command was started by hand as the `tallyline` user, and `--acme` was left out.

In another run, seven nodes 80 ms apart were restarted in turn during 333 syncs a second of 500 spends each. None of 20,000 syncs failed, the slowest took 1.4 s, and each node was ready within 2.9 s.

## Not tested

- The wallet in a browser while nodes fail under load. The market runs the same `device` and `client` code, without a browser.
- Lies that nobody thought of: the liars are our own. Those that crashed a node in the security review are held by
  tests in `internal/consensus`, and the lab does not tell them.
- Half-written disk sectors in a real power cut. These machines drop whole 4 KiB blocks; torn and flipped
  bytes come only from the lab and the store's own tests.
- Faults that last longer than a minute, on separate machines.

## The longest waits

| Fault | Longest wait |
|---|---|
| Up to two nodes lose power, freeze, are cut off or are destroyed | 2 s |
| Three nodes or all seven do so, for 5 s | 11 s |
| All seven lose power for 5 s, on 20 Mbit/s lines | 14 s |
| All seven lose power for 3 s, on 50 Mbit/s lines, while two Byzantine nodes flood them | 28 s |
