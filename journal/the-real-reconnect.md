# The real reconnect, on separate machines

The first headline, 215 ms, was for devices that only handed over their logs. These runs are of `workloads/reconnect.json`, with its receipts and reads, after
[settling](settling.md) was redesigned and syncs moved to QUIC. A model that wrote none of the system made them. **Each row is a single run, and no run is left out.**

## The set-up

Seven 8-core nodes with 32 GiB each, with TLS, fsync and the checker on. Devices ran on ten more such machines at full scale, and on three at a tenth, with eight
processes on each. UDP buffers were as [operations](../docs/operations.md) advises. Some things were kinder than life, and some harsher:

- The machines are virtual. Their processors differ by up to a factor of two, an fsync takes under a millisecond, and their network runs on their own cores.
- The network's MTU was 60,000 bytes. QUIC keeps to its own small datagrams, but TCP between nodes had large packets.
- The 50 ms links are the lab's, and end 5 s after the burst, so most payees' second visits had no delay. Nodes were about 2 ms apart, unless a row says otherwise.
- Receipts were [drawn](receipts-in-the-lab.md), devices kept their storage in memory, and each began with a ticket from one node.

## The runs

Times are in ms. "Last" is when the last receipt settled, in seconds after the last round. Connections and KB up are for each device, over all its visits.
"Late" is `load_late_ms`. No run refused a spend.

| Run | Commit | Seed | Wait, p50 / p99 / max | Informed, p50 / p99 | Last | Connections; KB up | Late | Promises |
|---|---|---|---|---|---|---|---|---|
| A hundredth, in 12 s | 731bb8e | 70111 | 82 / 100 / 104 | 141 / 215 | 29 | 2.02; 10.7 | 7.9 | held |
| **Full scale, in ten minutes** | 2bfd395 | 70213 | **84 / 104 / 145** | **142 / 220** | 85 | 2.08; 11.8 | 1.2 | held |
| Full scale, in 60 s | 2bfd395 | 70819 | 327 / 116,204 / never | 5,347 / never | 59% not | 82; 189 | 3,398 | **broken** |
| The same, with twenty machines for devices | 2bfd395 | 70819 | 106 / 7,598 / never | 181 / never | 56% not | 92; 199 | 3.2 | **broken** |
| *A tenth, in 60 s:* | | | | | | | | |
| No fault | 731bb8e | 70112 | 81 / 100 / 133 | 139 / 215 | 35 | 2.03; 10.8 | 1.1 | held |
| Two nodes lose power from 16 to 31 s, and two others from 75 to 85 s | 2bfd395 | 70314 | 84 / 261 / 541 | 142 / 326 | 44 | 2.46; 12.1 | 2.3 | held |
| All seven lose power from 21 to 26 s | 36d032b | 70920 | 85 / 6,784 / 7,775 | 142 / 6,891 | 42 | 4.69; 17.6 | 1.2 | held |
| Three nodes parted from four, from 15 to 40 s | 2bfd395 | 70415 | 106 / 27,340 / 29,631 | 200 / 27,532 | 0.24% not | 7.88; 30.8 | 6.2 | **broken** |
| The same, after the fix | 36d032b | 70415 | 102 / 27,427 / 29,658 | 167 / 27,573 | 42 | 7.65; 30.6 | 14.3 | held |
| Three sites 30 ms apart; two nodes cut off from peers and devices, from 2 to 61 s | 2bfd395 | 70516 | 182 / 386 / 1,124 | 272 / 564 | 45 | 2.67; 13.0 | 1.4 | held |
| The network delays by 300 ms, and loses 3% each way | 2bfd395 | 70617 | 332 / 1,458 / 2,927 | 643 / 2,022 | 45 | 9.02; 23.9 | 1.1 | held |
| The lab delays by 300 ms, and the network loses 3% each way | 2bfd395 | 70718 | 337 / 1,471 / 2,507 | 652 / 2,026 | 43 | 3.00; 19.1 | 1.2 | held |

A device remembers how long its link took from the workload's `rtt_ms`. So where the network made the delay, devices expected 1 ms, which probably
explains their nine connections. In the last row they expected 300.

## The ten-minute burst

The lab's pages are [for this run](runs/reconnect.html), and [for the collapse](runs/reconnect-in-60s.html).

All 100,482,819 spends were confirmed and as many receipts settled, with 19,022 hand-ins. A node used 681 to 829 s of CPU: 0.9 to 1.0 cores during the burst,
and up to 3.6 while payees returned. Its machine was then about two-thirds busy, and a third in the burst. The machines with devices were never more than 46% busy.
No listen queue or UDP buffer overflowed, and no sync took anything like the second that some of the first version's did.

A node's memory peaked at 2,880 to 2,976 MiB, just within our limit of 3 GiB and three times the first version's. While the checker read the whole history, the two
nodes whose last samples we have reached 3,702 and 3,809 MiB. A node's folder took 1,683 MiB.

## A partition left receipts waiting

After 25 s with no quorum, 23,632 receipts were still unsettled two minutes after the last round, which breaks `receipts_settle`.
A stall starts a node's [forecast](settling.md#when-to-come-back) afresh. The payers who had been waiting then arrive all at once, before anyone awaits them, so the
rush looked like a trickle, and payees were sent away for minutes. c499ca8 mends that. The same seed and faults then passed.

## The burst in 60 s collapses

This was [mended later](one-queue.md). The committee kept up for about 30 s, and then fell to some 500 syncs a second. Two minutes after the burst 1,531 syncs were unfinished, which breaks
`eventually_confirmed`, and most receipts were unsettled. The checker found no wrong answer. We did not wait to see whether it would have recovered.

The machines with devices were full too, so we ran it once more with twice as many, to learn whose limit it was. Waits passed a second at 40 s, when those
machines were 40 to 60% busy (their retries filled them later), and 262 syncs never finished. So the limit is on the nodes' side. A node's process used up to 5 cores and 4.2 GiB, and its machine was 95% busy.
On the one that we looked at, the virtual network took about two cores, so a real network may bear more.

Five seconds' profile of one node, during the collapse:

| | Share of its CPU |
|---|---|
| [Undoing recent blocks](reading-at-a-height.md) to answer an update at its height (`lookBack.undo`) | 46% |
| Finding a place for a new TCP connection (`Door.Admit`) | 14% |
| Refusing QUIC handshakes | 6% |

Our guess, untested: a late update has more blocks to undo, which makes the next one later; and devices that hear nothing then try every node. A refill is
not meant to wait behind reads, and here it appears to.

## What these runs do not hold

- **Liars.** No node lied.
- **Limits, expiry and reclaiming.** No device came near the end of its credit, no grant expired, and no lost device came back. So `within_limit`, `within_grant`,
  `never_blocked`, `refuses_expired` and `no_early_reclaim` were checked, but hardly tried.
- **A device's durable write.** No device crashed or had a disk.
- **The balance and news that a device reads.** A workload's record leaves them out, so `informed_ms` times an answer whose receipts alone are judged.
- **What only [the market](../docs/promises.md#the-market) checks**: offline judging of receipts, barring cheats, true reads, orders, keys and false refusals. Nor
  anything that [only tests hold](../docs/promises.md#promises-that-only-tests-hold), except nodes' power cuts.
- **Real receipts** at a tenth of the scale, a hot vendor, and devices on 1,000 machines.

## Since those runs

`workloads/quorum-returns.json --scale 0.3 --seed 5` at 133f154, on one idle 32-core machine with UDP off for every device, broke no promise but
had a p99 of 86 s and 51 connections a device. So the slow way back is not QUIC's alone. Keeping each block's credits summed by account, so that
looking back need not scan its spends, ended that load after 94 s in place of 109 (one run each). That is no cure, and it was not kept.
