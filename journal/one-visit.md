# One visit settles everything

Design A has landed. This page tells how it was chosen, and then [what changed as it landed](#landing-it). [Relays](relays.md) and [its tests](one-visit-tests.md) have pages of their own.

## The problem

After an outage a payee does not hand its receipts in. It waits until the payers' rush is over, in a node's lobby or by polling, and then every payee reads at once.
So its takings settle minutes late, and only if its phone stays awake. Android's Chrome freezes a hidden page after a minute, and iOS does so within seconds.
The crowd at the end can also jam the nodes (bug 1500). Some 1,900 lines and 39 timers manage the wait.

We knew from a tenth of `federation.json` at its true rate, with one node dead and one lying, in three runs of each release in turn:

| | d2daf9ed | 00f66016 |
|---|---|---|
| Informed, p99 | 23.1, 11.6, 8.6 s | 9.1, 8.7, 9.4 s |
| The last receipt, after the end | 27, 28, 26 s | 52, 53, 52 s |
| A node's CPU | 123, 122, 113 s | 120, 118, 116 s |

After the rush a node spends another 405 µs on each device. For a million on six free cores that is about 67 s, so no tuning of the lobby reaches the target of 30.
The report also hid the usual case, since it gave only the last receipt. The lab now has `settled_ms`.

Payees need not wait. A hand-in confirms its payer's whole log up to that receipt. So of a log's n payees, only those who come before any with a later receipt have anything to bring, and they are about ln(n).

## What came before these designs

A model played that at full size, with five free cores, no network and no faults. A device that it puts off comes back exactly when there is room.

| Model | A node's CPU, s | In one visit | Settled, s: median; p99 | Entries ordered, millions |
|---|---|---|---|---|
| Burst: waiting, at its best | 327 | 0% | 314; 595 | 103 |
| Burst: whole tails | 911 | 89% | 0.5; 90 | 565 |
| Burst: only what the ledger lacks | 456 | 94% | 0.5; 41 | 105 |
| The same, unsealed by one node, with cheaper reads | 332 | 96% | 0.5; 26 | 107 |
| Federation: waiting, at its best | 629 | 2% | 280; 303 | 60 |
| Federation: whole tails | 822 | 49% | 64; 84 | 158 |
| Federation: only what the ledger lacks | 716 | 50% | 54; 65 | 45 |
| The same, unsealed by one node, with cheaper reads | 514 | 68% | 0.5; 56 | 45 |

A prototype then capped hand-ins in the client. These are single runs of a tenth of `reconnect.json` in a fifth of the time, on 16 noisy cores:

| Prototype | Wait, p99 | Settled: median; p99 | Last receipt | A node's disk |
|---|---|---|---|---|
| 00f66016 | 0.57 s | 69; 126 s | 28 s | 391 MiB |
| Whole tails, twice | 17 and 24 s | 20; 90 and 61; 123 s | 0.6 and 16 s | 1,030 to 1,100 MiB |
| Whole tails, and 16 times the links' window | 8.3 s | 8.5; 63 s | 0.6 s | 1,130 MiB |
| Cheap hand-ins, twice | 9.4 and 3.6 s | 2.0; 52 and 0.7; 40 s | 0.9 and 0.6 s | 553 to 625 MiB |
| Both, twice | 1.9 and 2.1 s | 1.0; 32 and 0.8; 32 s | 0.9 and 0.5 s | 545 to 609 MiB |
| Both, with a cap that follows the node's speed | 1.1 s | 0.9; 35 s | 0.5 s | 584 MiB |
| Both, with payers' syncs cut too | 4.1 s | 0.7; 38 s | 0.6 s | 418 MiB |

No variant matched the old wait. The prototype ignored cheats and versions, could bar an honest payer, and broke `receipts_settle` in three runs. It taught us these things:

- A cap in the client collapses when the nodes are starved, since devices then send copies. The node must decide.
- Handing in the highest numbers first settled 58% in one visit, and random payers 22%.
- Hand-ins that are dropped after the upload cost 172 KB a device, and blind timers made four to eight visits.
- Nine tenths of a payer's own entries have been handed in by the time that it syncs.
- A slow line is not a busy node. A rule that stopped hand-ins after a slow visit left rural receipts open for good.

## The two designs

Both were built on c8ba54a9, which is 00f66016 with `settled_ms` and the first rules of version 4. `bench/settling.sh` makes the runs below. A's patch is in the history, at c4293c5a.

| Patch | |
|---|---|
| `one-visit-a.patch` | Design A: payees hand in at once, and each entry is ordered once. |
| [`one-visit-b.patch`](one-visit-b.patch) | Design B: payees hand in nothing during a rush, and come back at a given time. |
| [`one-visit-switches.patch`](one-visit-switches.patch) | On top of A: the switches and the trace that we measured with. It is not for landing. |

### What they share

**The room** (`internal/node/admission/room.go`) is the one place that decides which hand-ins get in, whether they come with a query or alone.

- Only so many bytes of hand-ins may be with consensus at once. That bounds what they add to the links and blocks that refills go through, whatever clients do.
- This window grows while commands take less than 120 ms longer than they do without hand-ins, and shrinks otherwise. It also shrinks as refills fill the node, but never below 32 KiB.
- Hand-ins no longer count towards the node's load, so they do not slow its door.
- The answer to a device's read says how many hand-ins the node will take, or when to come back. So "no room" comes before the upload. The node goes by the fates that it has just told the device, and so gives away no payer's tip.
- A hand-in that waits half a second is passed over, and the answer says how many were.
- The time to come back is about twice as long as the node has been short of room, from 3 to 40 s, and spread at random. Nothing forecasts. A device that keeps its time may join a longer line than others.

**The client** hands in its highest numbers first, for as long as the node has room, and otherwise sleeps. Its waiting at a node is deleted.

**A liar gains little.** The room is one node's unsigned word. So a device heeds it only if f+1 nodes have signed that there is a rush, or if it was put off at its last visit. It stays away for 60 s at most, and then asks another node.
Today a liar can hold a payee for 110 s in a rush. A liar that asks for too much gets one query of 64 KiB, and the copies of that meet the honest nodes' windows.

### What A adds

These are rules of version 4.

**A second signature inside the seal.** The payer signs the head after the spend, and seals that with its tail, which is now packed. The node that is handed the receipt opens it, and orders a *relay*: the entries that the ledger lacks, with that signature.

- A relay can only confirm. With a gap, a fork or too little credit it does nothing at all. So no cut can bar a payer, and neither can credit that goes between a relay's admission and its block.
- Whatever a relay would not simply confirm is ordered sealed, and judged as it is today. That covers rubbish, a false inner signature, and every receipt of an earlier version.
- The payee's signature check and the seal are as before, so a payee can neither read, spoil nor frame.
- An archived relay serves as half of an accusation.
- A new tail starts with a zero, which no earlier one can. A payer makes one only under a grant of version 4. An earlier build can keep it and hand it in, since it never looks inside.

**Payers' syncs are cut at the tip.** A device signs where its entries end, and where it began them. The node verifies the whole sync, and then leaves out what the ledger has.

- Such a sync is known by its key and signature, so the device knows its answer. The block's link still covers the bytes.
- A sync that a liar cuts beyond the tip has no result, so no false `gap` can reach the device. Nodes refuse cut syncs and relays from outside.
- A fork is never cut, since its head would differ.

**Hand-ins count towards the rush,** since they now bring most entries.

**The links' windows widen** up to 16 times, but only until they hold 100 ms of the best rate at which peers have lately acknowledged bytes. A fixed factor of 16 would queue 3 MiB in a thin line's modem.

**We did not build the chunked tail.** It would save most of the upload, which A doubles from 15 to 31 KB a device. But the payee must first learn its payer's tip, which is private. That takes a signature check and a round trip for each payer, and gaps that payees make would need rules of their own. It saves the nodes nothing that a relay does not.

## The runs

Each row is one run on an idle machine of 32 cores, with nodes 30 ms apart and seed 1. No run broke a promise or refused a spend. The baseline is e6c21ae5, which is 00f66016 with the new measure.
We had time to repeat only the baseline's burst, so trust only large differences. The baseline lacks the lab's cheaper receipts, described below, which matters most in the federation and the shop. Disk is what a node's folder grew by.

**The burst** is a tenth of `reconnect.json` in a tenth of the time, which is its true rate.

| | Wait; informed, p99, ms | Settled, s: median; p99 | In one visit | Last receipt, s | Connections | KB up | A node's CPU, s; disk, MiB |
|---|---|---|---|---|---|---|---|
| Baseline | 404; 673 | 36.7; 65.3 | 0% | 26.6 | 1.01 | 15 | 63.0; 390 |
| B | 472; 703 | 54.9; 105.3 | 0% | 64.6 | 2.64 | 16 | 86.0; 388 |
| **A** | 613; 766 | **0.67; 14.5** | 85% | **0.6** | 1.29 | 31 | 57.1; 467 |
| A's first form | 1,257; 1,520 | 0.68; 19.0 | 81% | 7.9 | 1.42 | 32 | 60.5; 456 |
| The same, allowing 200 ms, with 16 times the links' window | 4,224; 4,672 | 0.67; 14.1 | 87% | 7.7 | 1.29 | 33 | 60.0; 464 |
| A, with one node dead and one slow liar | 1,077; 1,217 | 0.78; 22.5 | 81% | 10.9 | 2.13 | 33 | 76.0; 460 |

Three more runs of the baseline gave waits of 392 to 423 ms, last receipts of 23 to 28 s, and 57 to 64 s of CPU. We did not run it with the two faults.

In A the payees had brought nearly all 10 million entries after 12 s, and no node then lacked room. At the whole size that would take about 120 s, so the p99 would be about 140 s, against the target of 90. That is arithmetic, and not a run.

**The federation** is a tenth at its true rate, with one node dead and one slow liar.

| | Wait; informed, p99, s | Settled, s: median; p99 | In one visit | Last receipt, s | Connections | A node's CPU, s; disk, MiB | The lab's lateness, p99 |
|---|---|---|---|---|---|---|---|
| Baseline | 9.6; 16.6 | 40.6; 75.5 | 3% | 53.8 | 3.24 | 124; 360 | 2.2 s |
| A | 10.0; 12.7 | 29.5; 76.2 | 16% | 59.0 | 3.54 | 118; 228 | 3.1 s |
| A's first form | 15.5; 19.0 | 34.1; 74.8 | 21% | 63.4 | 3.78 | 123; 235 | 11.0 s |
| A, with times to come back of 3/8 the length, and 20 s at most | 12.4; 18.8 | 26.7; 75.4 | 19% | 69.1 | 4.27 | 113; 189 | 4.1 s, and it ran out of room for devices |
| B | 8.3; 12.7 | 50.5; 89.3 | 2% | 71.2 | 4.00 | 152; 294 | 3.1 s |

This load fills the machine: the lab and the nodes need about 45 s of all 32 cores, for 30 s of arrivals. So refills leave no room, and A can only put payees off.
Its trace shows the nodes nearly idle from the 33rd second, while the devices that they had put off stayed away until the 89th. We blamed the honest nodes' times, but shorter ones left the tail where it was, and slowed refills. The likelier cause is the liar: it tells devices to stay away for an hour, they obey for 60 s, and the last receipt is 59 s late. The slowest device in the burst with faults took 70 s, which fits too. We have not tested that.

**The busy shop** is `busy-shop.json`, whole. The three builds ran side by side, with two cores for each node.

| | Payers' wait, p99, ms | Tills' wait, s: median; p99 | Tills settled, s: median; worst | Handed in | A node's CPU, s; disk, MiB |
|---|---|---|---|---|---|
| Baseline | 566 | 24.6; 53.8 | 26.2; 56.2 | 60,923 | 35.7; 37 |
| B | 563 | 28.0; 78.0 | 14.1; 33.4 | 23,487 | 35.1; 38 |
| A | 508 | 25.3; 79.7 | 12.7; 28.4 | 22,272 | 33.9; 30 |

A till's refill queues behind its own earlier visit, on a line of 600 kbit/s. The shared client settles it twice as soon, but **makes its slowest refills half as slow again.** We did not find out why. It may be the statement that a till fetches once nothing waits.

### What each change gains by itself

B against the baseline is the room and the simpler client alone. For the rest we have only counts, from a hundredth of the burst in 30 s on a crowded machine:

| | A node's disk, MiB | Its CPU, s |
|---|---|---|
| The room, with sealed hand-ins and whole syncs | 123 | 15.6 |
| With syncs cut | 103 | 13.8 |
| With relays | 65 | 12.4 |
| With both, which is A | 47 | 12.1 |

All four have packed tails. We did not measure those, or the links' widening, by themselves.


### Failures and wrong guesses

- **We took the lab's cost for the design's.** To hand in a drawn receipt, the lab paid the whole log again on a copy of the payer's device. That took 1.8 ms, and 37% of the lab's CPU, all in the first seconds. Both patches draw the entries directly, and the lab's CPU for the burst fell from 391 to 262 s.
- **The room learnt its usual delay from the set-up,** which saturates the nodes: 245 ms, where the truth was 145. It now follows a fall at once. This and the lab's cost were mended together, and between them halved the wait.
- **A vendor stalled after one round.** It asked only about what it had handed in, so the node saw nothing open, and offered no room. That was the last receipt's 7.9 s.
- **More is not faster.** Allowing hand-ins 200 ms and the widest links made refills three times slower, and saved 5 s of settling.
- **We guessed that a wait which grows with the shortage would need no forecast.** It serves A's burst, where the shortage fades. After a rush that ends at once it overshoots by up to a minute, as B's burst shows.

## What we concluded from those runs

**Land A, but not yet as it stands.** In the burst it settles the usual device in 0.7 s and not 37, and the last receipt in 0.6 s and not 27, for the same CPU. B settles later than today in both the burst and the federation, and costs a node a quarter to a third more, since its payees poll where today's sit still.

A costs refills 200 ms at p99 while the payees bring the logs, which is just over the target of 600. Its disk is 1.2 times today's, which is the target. Its CPU is within today's range, and misses 0.7. With two faults it misses the wait, the connections and, narrowly, the last receipt. In the federation it is no better than today at the tail, and a busy shop's slowest refills are worse. It must not land while they are.
Nothing was run at the whole size.

## Landing it

The work on thin lines had landed meanwhile, so a sync already carried its first question. These things changed from the patch.

| Change | Why |
|---|---|
| The room is a frame of the reply. | It then works under every version of the rules, and earlier devices skip it. The query's format is as it was. |
| A returning device has no mark, and no longer line. | That needed a field in the request. Most returning devices find that others have brought their payers' logs. |
| Hand-ins do not count towards a rush. | One member could then have kept a rush up. A device heeds the room without a rush once f+1 nodes have had none. |
| Every sync reads. | Nearly every device holds receipts after an outage, so skipping the read saved little, and took five rules. |
| Nothing forces a hand-in after an hour. | That guarded against a false rush, in which honest nodes now have room. |
| A wait for anything but news is told to read. | An earlier device then asks again every 7 to 15 s. Told that there is no seat, it would have gone round all the nodes. |
| A round's size follows the line, and gives way to a refill. | The busy shop's slowest refill, 80 s with the patch, is 1.7 s. |

### How long to stay away

The patch's federation had a last receipt of 59 s, and we suspected the liar, whose hour a device cut to 60 s. These are runs of a tenth of the federation at its true rate, with one node dead and one slow liar, on the idle machine with seed 5200101.

| The longest time away | Wait; informed, p99, s | Settled, p99, s | Last receipt, s | Connections | A node's CPU, s |
|---|---|---|---|---|---|
| c4293c5a, with the lobby | 6.9; 9.3 | 75 | 53 | 2.92 | 125 |
| 8 s, and then 16 and 32. Nodes say 5 to 30 s. | 11.9; 17.4 | 55 | 41 | 4.80 | 114 |
| 6 s, doubling, and 12 times the visit's length, up to 48 s. A crowded node says 15 to 45 s. | 7.6; 9.1 | 50 | 48 | 3.49 | 110 |
| The same, again | 7.8; 9.7 | 51 | 53 | 3.48 | 107 |
| The same, again | 6.6; 8.0 | 49 | 50 | 3.36 | 106 |

**Short times were wrong.** The first wave's payees came back into the second wave, whose wait rose from 6.5 to 12.5 s. A return costs a handshake, which is a quarter of a node's time here, and two fifths of the lab's.
So a crowded node must be able to send a device away for long, and a liar must not. The device tells them apart by how long it has waited itself.

We first counted the whole visit. But a returning device is patient, so the liar answered slowly and earned the full 48 s ([bug 3481](bugs/3481-a-liar-earned-a-longer-wait-by-being-slow.md)). Only the refill counts now, since a device hedges that.

### A long shortage

A tenth of the burst is short of room for 12 s, and its p99 wait was 578 ms. Eight tenths are short for 90 s, and the wait was 1,210 ms. So the small run had misled us again.
[`one-visit-trace.patch`](one-visit-trace.patch) traces a node's room beside the machine's idle time. These are single runs at the burst's true rate, with seed 5200202.

| Share of the burst | Hand-ins may add; the window grows by | Wait; informed, p99, ms | Settled, s: median; p99 | Connections |
|---|---|---|---|---|
| 0.8 | 120 ms; 15% a block | 1,210; 1,837 | 0.67; 84 | 1.68 |
| 0.8, with one node dead and one slow liar | The same | 1,226; 1,432 | 0.73; 91 | 2.30 |
| 0.4 | The same | 759; 976 | 0.67; 44 | 1.40 |
| 0.4 | 60 ms; 5% | 576; 719 | 0.67; 61 | 1.57 |

The trace showed two things.

- **A stall passed for the usual delay.** The window closed during it, so the node took those blocks for ones with few hand-ins. Its usual delay went from 159 to 221 ms, the window opened from 104 KiB to 1.8 MiB, and the machine had 5% idle. The usual delay now rises by a millisecond a block at most.
- **The machine is the limit.** At 120 ms it had 12 to 17% idle throughout the shortage. The nodes must take in every entry, which costs seven nodes about 7 µs. The lab spends more than that on making up the receipts that real payees already hold: 27% of its time in a small profile, spread over drawing, packing and sealing.

So on one machine the wait trades against the slowest settling, and we could not have both targets. Refills go first, and we chose 70 ms and 5%.

### Doing without notices

Signed notices told a device that the nodes were laden, and it then waited 800 ms longer before it sent a copy. Without them, a sync that may be one of a crowd sends copies one at a time.
[`one-visit-patience.patch`](one-visit-patience.patch) gives every such sync those 800 ms, which is the most that notices could gain. It can also leave the news out of every sync in a rush. The load is the same as above.

| | Wait; informed, p99, s | Connections | A node's CPU, s |
|---|---|---|---|
| Neither, as in the three runs above | 6.6 to 7.8; 8.0 to 9.7 | 3.36 to 3.49 | 106 to 110 |
| More patience, twice | 7.3 and 6.6; 10.1 and 8.9 | 2.89 and 2.87 | 108 and 107 |
| More patience, and no news | 6.7; 7.7 | 2.85 | 102 |

Patience saves half a connection for each device, and no time that these runs can show. With no proof behind it, it would let a slow liar add 800 ms to a seventh of all refills. So neither landed.

### The runs of what landed

These are of 5882af4f, on the idle machine with seed 5200303. No promise was broken. The federation's runs went in turn, with one node dead and one slow liar. The host's wait is how long it kept the machine's processors waiting.

| | Wait; informed, p99, s | Settled, s: median; p99 | Last receipt, s | Connections | A node's CPU, s; disk, MiB | The host's wait, s |
|---|---|---|---|---|---|---|
| A tenth of the federation, c4293c5a | 14.0; 22.7 | 42; 59 | 34 | 3.27 | 131; 356 | 182 |
| | 6.4; 6.9 | 36; 75 | 52 | 2.76 | 115; 374 | 9 |
| | 7.0; 9.9 | 36; 76 | 51 | 2.81 | 118; 378 | 7 |
| The same, with one visit | 7.6; 8.8 | 27; 53 | 50 | 3.71 | 115; 217 | 43 |
| | 8.7; 11.1 | 31; 53 | 39 | 3.87 | 112; 219 | 103 |
| | 7.9; 9.2 | 26; 50 | 42 | 3.63 | 104; 219 | 14 |
| The whole burst, with one visit | 0.649; 0.825 | 0.67; 173 | 0.7 | 2.78 | 686; 3,266 | 65 |

**The federation's refills are about a second slower** than in the lobby's two quiet runs. Its devices make one more connection each, and short receipts are now ordered sealed.

**The whole burst misses three targets:** the wait by 49 ms, the slowest settling, and the connections. The lobby's wait was 429 ms. 73% of devices settled in one visit, and the rest came back 337,000 times.
That is about five times as many visits as new devices made during the shortage. So the returns probably take the processors that would end it, and longer times away are the next thing to try.

Before that tuning, a tenth of the burst ran once on each side, with seed 5200101:

| | Wait; informed, p99, ms | Settled, s: median; p99 | Last receipt, s | A node's CPU, s; disk, MiB |
|---|---|---|---|---|
| c4293c5a | 396; 666 | 36.5; 65.4 | 27.4 | 59.6; 389 |
| cc0e9aaa | 578; 720 | 0.67; 12.8 | 0.6 | 59.5; 469 |
| c4293c5a, with one node dead and one slow liar | 939; 1,035 | 36.5; 65.2 | 26.0 | 65.1; 401 |
| cc0e9aaa, the same | 1,050; 1,176 | 0.74; 19.1 | 0.7 | 68.1; 463 |

**The code.** Landing one visit took 647 more lines of Go out than it put in, not counting tests. But the client, the node's admission, queries and pipeline, and the API are still about 780 lines longer than at 00f66016, since the work on thin lines had added 1,300.
