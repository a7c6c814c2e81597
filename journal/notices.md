# Waiting by notices, and not by timers

[The last receipt](the-last-receipt.md) and [storms of connections](storms.md) go on from here.

## The problem

[The lobby](lobby.md) had several faults with one cause. A node's word that a device should go on waiting proved nothing, so each device protected itself from a liar with a timer.
Every 60 to 100 s it made a signed read, which three nodes looked up. And 106 s after the last of those it read unasked, then tried other nodes, and then synced.
The timer could not tell a liar from a long line, so the longer the line was, the more work it sent.

In [the second whole burst](the-whole-burst.md#the-second-whole-run), waiting cost 2,800 reads and 7,000 calls a second by the end, beside 333 syncs. The last receipt came 94 s after the burst, 12 s short of that timer.

## Options

| What keeps a device waiting | Cost for each device | In a long line | |
|---|---|---|---|
| Its own signed read | three look-ups, four signatures and six checks | It reads unasked. | as before, last at 7021b254 |
| Waiting at f+1 nodes | three seats | Nothing. | The machine has seats for 59% of the devices. A shop that waits for news does this, since shops are few. |
| Its whole query, held until the node answers it | 2 to 32 KB more for each seat | A liar still needs a timer. | It saves one round trip of two, and none of the look-ups. Not built. |
| Another device's recent confirmation, which says `rush` | five checks | It says nothing of a line. | It would also show one device's grant to all. |
| **A notice that each node signs for all devices** | one signature and four checks, and no look-up | Nothing. | Chosen. |

A notice needs no agreement between nodes. Each signs its own view four times a second, and among f+1 notices one is honest. So they can speak of what the ledger does not know, such as a line.
When the last f nodes are the only ones with a line, their notices lapse, and their devices move to idle nodes.

The signed read also brought news. Now the notices carry the time of the latest bar, which a liar therefore cannot hide. The node itself watches a device's grant, and its receipts if it has 16 or fewer.
**A liar can now hide those two until the rush ends, or for 15 minutes,** where it could for 100 s. Neither affects whether a payment is good.

## What went with it

- A device whose node was crowded made a small read for the bars, ended its sync, and came back. It now waits for its turn within the sync, for up to 15 s, and reads once. Only if its turn has not come does it make the small read.
- A read of 100 receipts or fewer does not wait at all. Waiting cost as much as the read, and kept the first devices of a crowd uninformed until the last was refilled.
- A read that took too long was followed by a sync. Now only a second one is. And a device that found the rush over synced for its news, where it now reads.
- Hand-ins that found a node full were refused, 3,200 times in a run of 40,000 devices, and each refusal sent a device to another node. They now wait there.
- The lobby woke those with the least time left. It now wakes in order of arrival, so a member cannot jump the line by asking for a short wait.
- Near 2,500 spends a second the ledger's flag comes and goes, and each lull woke the whole lobby to hand in. The lobby now waits until the pace has stopped rising for three seconds.
  The ledger's rule is as it was. Six accounts, not ten, can so keep devices seated once a real rush has ended; a device that syncs afresh is not held.

## Wrong guesses

- **A notice was believed for 70 s.** That suits a rush of ten minutes. After one of 30 s, a slow liar kept its devices for 51 s. The term now grows with the rush, from 20 s.
- **A first read was kept waiting for twice as long as it had waited,** up to 50 s. The liar so held some twenty devices until 42 s after the end. The most is now 10 s.
- **We expected copies of syncs to be what a crowd wastes,** and planned to have notices make devices patient. Only one sync in twenty was copied. The waste was connections: nearly four for each device.
- **We halved the time allowed for an upload on every link.** The test of a slow link then saw three uploads. It is now shortened only where a handshake takes under 200 ms.
- **We left out the sync after a return's hand-ins,** which is about a twentieth of the work after the burst. It brings the member's income into the grant, so we put it back.
- **Devices with no seat were let back 1,000 times a second at each node,** so that all could return within 30 s. In a run of 200,000 devices in 240 s, seats came free far more slowly than that, so most came in vain.
  Handshakes took 30% of a node's time and 38% of the lab's, just after the rush. The host was busy too, and we stopped the run after nine minutes, with no report. The rate is 250 again. **That has not been run at full size.**
- **No large read went ahead while refills waited.** A federation's two waves kept the nodes crowded for 22 s, and its vendors uninformed as long. Now 48 go on at each node. That came after the figures below.
- **A till whose turn did not come ended its sync without the bars,** and we had changed the test that demanded them. A second reader found it. It reads them again, and its first read again waits 70 s at most. So that timer remains, and only the line after a rush has none.
- **Huge pages.** A miss of the cache took 690 ns on this machine, and 560 with them. We left them alone.

## Connections

A wallet called f more nodes if a handshake took over 200 ms. A browser's takes three round trips, so on a link of over 70 ms it always shook hands with three nodes.
It now allows three times the quickest handshake that it has timed, and at most 800 ms more than that. The price is that a silent node costs its devices up to that much longer.

In a crowd, where every handshake waits for seconds, it still calls three nodes. We weighed two cures, and built neither.

| Cure | Why not |
|---|---|
| Call one more node, and the rest two seconds later | With two silent nodes, one device in twenty would wait those seconds. |
| Shake hands at once, show notices, and let the sync wait in the node | Wallets of release 1.0.0 and the command line would not see the notices, and would each upload three copies. |

## What each change gained

The machine was shared, and its load was 90 to 120, so only CPU and counts are given here. Each is a single pair of runs of `federation.json` with one node killed and a slow liar.

| Change | Before | After |
|---|---|---|
| Notices and what went with them, with 40,000 devices: reads; calls to wait; returns | 108,000; 54,000; 52,500 | 97,000; 46,000; 43,700 |
| The same: p99 informed, less p99 wait | 37.5 s | 9.9 s |
| The lab's connections with no goroutines, with 20,000 devices: its CPU; its memory | 174 s; 7.4 GiB | 145 s; 6.0 GiB |
| Overlapping the ledger's misses of the cache: `BenchmarkColdUpdate`, three alternating runs | 265, 344, 432 µs | 187, 203, 331 µs |

The rarer collections of garbage, in the lab and in the node, were not measured by themselves. Nor was waking few payees at first.

On `slow-links.json`, with 600 devices and all changes together, a device made one connection where it had made three. The p99 wait fell from 5.5 to 3.4 s, and informed from 6.4 to 4.4 s.

We also made up a workload: 1,900 devices on links down to 24 kbit/s, three very busy accounts, and 600 payers who never come. Old and new ran side by side, at a load of over 200.
The old build broke `receipts_settle`, and informed 99% in 44 s. The new one broke nothing, informed them in 24 s, and settled its last receipt after 82 s.

With 4,000 devices in 90 s, seats for under half of them, one node killed and one lying, no promise was broken. The last receipt took 34 s, and a device made 3.6 connections.

## What is still missed

**The federation** at a tenth had 99% informed after 14.3 s, on an idle machine, and the target is 5. It is short of processors. Handshakes take 27% of a node's time, and connecting 36% of the lab's,
for 3.85 connections a device. With one each, by arithmetic, the first wave's queue would be about 2 s. So one of the cures above is the next thing to build.

**The whole burst's last receipt** needs a return to cost 4 ms, for the nodes and the device together. At 7021b254 it cost 11: 6 in the nodes, and 5 in the lab. Both are cheaper now, but we do not expect 4.
These would take more out of those 30 s, by arithmetic. Neither was built.

| Option | Saves | Price |
|---|---|---|
| Wake a device during the rush, once two thirds of a sample of its receipts have settled | 2 ms | A quarter more work in all, in the minutes when the wait is already near its target |
| Send the fates first, and the news in a second pass | 3 ms | A third read, and another connection for each device with no seat |

## Names, and old history

Names in the news took 10% of a node's time at the end of the whole burst, before the misses were overlapped.

A page of 2,000 old lines takes each of three nodes 3.5 ms (`BenchmarkUpdate/page`), and the wallet first calls five nodes. After the burst a wallet lacks about two pages.
So filling all gaps costs the nodes some 4,000 s of CPU, which is half as much again as the burst, and **the lab does not play it**. It would have begun a minute after each device's return, while others still waited.
A wallet now leaves it for a later sync if its node says that it is busy.

## More hand-ins

The lobby's first runs handed in 40% more receipts than the timer had. A lost log is handed in by each payee whose receipt is later than any before, which is 3.8 times on average for these logs, by arithmetic.
The whole burst had 21,271 for 5,000 logs, or 4.25. Payees who read at the same moment add to that, and the lobby has the same number reading at any scale. So we infer that the excess is large only in small runs.
