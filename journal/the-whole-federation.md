# The whole federation, with one visit

## The question

One 32-core machine is full at a tenth of `federation.json`, and more than half of it is busy with the lab. So it cannot answer either of these:

1. **Does this table hold for the whole federation,** now that [one visit settles everything](one-visit.md)? The nodes are seven, with 8 cores and 1 Gbit/s each, in three sites 30 ms apart. One lies throughout, and one loses power at the peak.
2. **What limits nodes that have machines of their own?**

| | Target |
|---|---|
| Informed, p99 | 5 s |
| Every vendor informed | 15 s |
| All of a device's receipts settled, p99 | 120 s |
| The last receipt, after the end | 30 s |
| A node's memory | 8 GiB |
| Promises | all, by the lab's checker |

## The fewest machines

[Five earlier runs](full-size.md) found that twelve machines of 8 cores were too few for the devices, and that eighteen were enough. So this run has seven nodes, eighteen machines for devices and a desk.

## The first run jammed

This was a6f840cf with seed 5300101, and took 61 core-hours. Node 5 was a slow liar from time 0. Node 3 fell silent and lost power at 29 s, was started at 90 s, and was voting at 121 s.
The machines are virtual, and their network runs on their own cores. Each had 20,000 files for a process and 16,384 local ports.

**The table does not hold, and the waits are far longer than in the last run with the lobby.** That run was on other machines, whose stolen time we do not know.

| | Target | This run | [The fifth run](full-size.md#the-fifth-run-had-better-waves-and-a-worse-end), at d92774d5 |
|---|---|---|---|
| Informed, p99 | 5 s | **237 s** | 14.0 s |
| Every vendor informed | 15 s | **326 s** | 19 s at p99 |
| All of a device's receipts settled, p99 | 120 s | **406 s** | not measured |
| The last receipt, after the end | 30 s | **0.1% open after two minutes** | 13.3% open |
| An honest node's memory | 8 GiB | 4.0 GiB | 3.8 GiB |
| Promises | all | **two broken** | one broken |

`receipts_settle` was broken, with 43,270 of 43.2 million receipts open. So was `eventually_confirmed`: 358 of the workload's syncs and 6,152 closing ones were unfinished, and 84 logs were not confirmed to their ends.
Both promises are about time. No other was broken, and no spend was refused.

| Who | Devices | Unfinished | The wait: median; p99 | Informed: median; p99 | Settled: median; p99 | In one visit | Returns; connections, each |
|---|---|---|---|---|---|---|---|
| The first wave | 498,727 | 103 | 7.2; 266 s | 8.4; 272 s | 332; 415 s | 1% | 6.2; 18.4 |
| The second wave | 401,489 | 145 | 28.9; 168 s | 31.0; 172 s | 176; 281 s | 6% | 3.2; 9.9 |
| Rural devices | 100,152 | 110 | 26.1; 294 s | 28.2; 299 s | 168; 392 s | 22% | 2.3; 10.4 |
| Vendors | 200 | 0 | 7.9; 129 s | 9.7; 234 s | 375 s; never | 0% | 8.0; 23.8 |

### Two things spoil these times

- **The host took half of three honest nodes' cores.** From 36 to 84 s it stole about 4 of 8 from nodes 0, 1 and 4, 2.4 from the liar, 1.1 from node 2 and 0.6 from node 6. With node 3 off, those three were most of the honest nodes.
  From 216 s no node lost more than 1.2 on average. So this run cannot say whether seven whole machines would have begun the jam. It does show that nearly whole ones take over two minutes to leave it.
- **The lab was full.** It lets only so many devices have signal at once, and 3.6 million of 5.6 million actions waited for a place. Refills wait there in one line with returns, so some of their wait is the lab's, and real devices would have made a larger crowd.
  The devices' machines had 2.4 to 3.8 cores idle on average, but the busiest had as little as 0.1. The host stole up to 1.6 from them on average, and their processes waited 2.2 times as long as they ran.

### The timeline

These are for each second, and for all seven nodes together. Syncs leave out hand-ins, which no metric counts. The packets are those dropped at a full listen queue.

| Seconds | New devices | Syncs | Reads | Connections: dialled; accepted | Packets dropped | Blocks | Node 6's cores: used; idle |
|---|---|---|---|---|---|---|---|
| 12 to 24 | 8,600 | 8,400 | 9,500 | 24,000; 18,000 | 12,000 | 4.8 | 5.0; 1.0 |
| 24 to 36 | 8,600 | 5,600 | 8,900 | 35,000; 15,000 | 79,000 | 3.7 | 4.1; 1.7 |
| 36 to 84, with node 3 off | 8,600 until 60 s | 3,900 | 6,500 | 32,000; 7,700 | 233,000 | 2.8 | 3.7; 2.1 |
| 84 to 132 | 330 until 120 s | 1,900 | 9,000 | 35,000; 18,000 | 223,000 | 3.6 | 4.3; 1.5 |
| 132 to 216 | 7,000 until 180 s | 4,900 | 11,900 | 38,000; 18,000 | 248,000 | 5.7 | 4.3; 1.1 |
| 216 to 240 | 330 | 2,000 | 16,200 | 37,000; 22,000 | 216,000 | 6.8 | 4.8; 0.9 |
| 240 to 336 | 330 until 300 s | 580 | 20,400 | 45,000; 29,000 | 245,000 | 6.7 | 4.9; 0.8 |
| 336 to 372 | 0 | 930 | 22,800 | 28,000; 29,000 | 101,000 | 8.1 | 4.9; 1.1 |
| 372 to 408 | 0 | 2,700 | 18,200 | 15,000; 16,000 | 0 | 9.4 | 4.4; 1.7 |

The queues of the nodes that were short of cores overflowed in the first 15 s. Before the power was cut, all were overflowing. Over 12 s, a line carried at most 300 Mbit/s in and 260 out.

### Where a node's time goes

These are profiles of 10 s on node 6, which kept most of its cores. The virtual network's tunnel took another 0.8 of a core.

| From | 15 s | 45 s | 150 s | 200 s | 300 s |
|---|---|---|---|---|---|
| Cores | 4.8 | 3.3 | 3.9 | 4.5 | 4.6 |
| Handshakes | 22% | 21% | 20% | 19% | 32% |
| Its own reads | 15% | 19% | 18% | 16% | 21% |
| Signing other nodes' reads | 11% | 15% | 15% | 14% | 10% |
| Collecting garbage | 17% | 12% | 17% | 17% | 15% |
| Accepting, HTTP and closing | 11% | 10% | 10% | 11% | 13% |
| Checking syncs | 10% | 6% | 7% | 6% | 1% |
| Applying, saving and indexing | 7% | 8% | 5% | 8% | 1% |
| Consensus and the links | 5% | 5% | 5% | 4% | 4% |

At 15 s that is about 570 µs for each device that the committee served. Syncs themselves, in the last three rows, are never more than 22%.

### What limits it

1. **Payees who are put off keep the doors full.** Devices came back 4.57 million times, and handed in only 256,000 receipts. Each return costs a handshake and a signed read, and waits in the same listen queue as refills.
   We infer from the code that this feeds itself. Once a node's load passes a quarter, callers at its door count as a backlog of refills, and a full queue shrinks the room to its least. Payees are then put off for 8 to 45 s, and their returns fill the queue.
   Syncs rose sevenfold, to 4,100 a second, once the queues had emptied. We did not sample the room itself. This is [bug 1500](bugs/1500-a-crowd-kept-its-own-overload-going.md).
2. **With a node off, the door is paced while cores stand idle.** Blocks fell to 2.8 a second, and a node's load swung between 0.2 and 2.8. The gap between callers grows with the cube of that, and holds back readers too.
   Node 6 accepted about 1,800 connections a second with two cores idle. Two of node 0's four lists of goroutines had its accepting loop asleep in that gap.
3. **There is no headroom even before a fault.** At the first wave's rate a node had one core idle. In a trace of one second at 160 s, node 0's accepting loop spent 0.49 s waiting for a processor after it had yielded.

Memory, the lines and applying blocks were not limits.

### Mistakes and wrong guesses

- **A tenth of the size misled us again.** There the wave is over in six seconds, before any payee returns, and 99% were informed in 9 to 11 s.
- **We did not look at stolen time until the run was half over.** It was mostly under 0.6 of a core during the enrolment, and came and went during the set-up. Every later run should give it for each node.
- **We misread the late rise in `syncs_total` twice.** We first took it for refills that had been shut out, but the counter had passed a million by 276 s. We then took it for hand-ins, which the counter leaves out. It counts repeated and closing syncs too, and we cannot tell those apart.
- **We judged the devices' machines by their idle time,** and so missed that the lab was holding devices back. Only the final report says so.
- **We sampled nothing about the room,** since a node has no metric for its window or for the devices that it puts off. So the main cause is an inference.

## The second run jammed at the look-ups

In f44bacfd returns earn room for hand-ins, payees with up to three open receipts are never put off, a crowd's payees stay away for up to 48 s at once, and reads, commands and the lab are cheaper.
The machines, the seed and the faults are those of the first run. **Does the jam end, does the table hold, and if not, what limits it now?**

It took 68 core-hours. Node 3 fell silent and lost power at 29 s, was started at 90 s, and was voting only at 162 s.

**The jam does not end, and every time in the table is missed by more than before.** Hand-ins did get in: there were 943,000, where the first run had 256,000. Returns fell from 4.57 million to 709,000, and 53% of devices settled in one visit, where 5% had.
But the listen queues still overflowed when the lab stopped, at 420 s. "Never" means not by then.

| | Target | This run | The first run |
|---|---|---|---|
| Informed, p99 | 5 s | **never** (the median is 63 s) | 237 s (24 s) |
| Every vendor informed | 15 s | **never** (357 s at p99) | 326 s |
| All of a device's receipts settled, p99 | 120 s | **never** (the median is 143 s) | 406 s (252 s) |
| The last receipt, after the end | 30 s | **5.3% open after two minutes** | 0.1% open |
| An honest node's memory | 8 GiB | 4.3 GiB | 4.0 GiB |
| Promises | all | **two broken** | two broken |

The same two promises about time were broken. For `receipts_settle`, 2.27 million receipts were open, although all but 24,255 spends had been confirmed. So their payees had only to be told.
For `eventually_confirmed`, 14,648 of the workload's syncs and 127,474 closing ones were unfinished, and the checker counted 16,488 breaches by logs that were not confirmed to their ends. No other promise was broken, and no spend was refused.

| Who | Devices | Unfinished | The wait: median; p99 | Informed: median; p99 | Settled: median; p99 | In one visit | Returns; connections, each |
|---|---|---|---|---|---|---|---|
| The first wave | 498,727 | 3,201 | 7.5; 357 s | 9.2 s; never | 227 s; never | 13% | 1.4; 13.8 |
| The second wave | 401,489 | 10,411 | 84 s; never | 90 s; never | 94 s; never | 95% | 0.01; 8.7 |
| Rural devices | 100,152 | 1,036 | 82 s; never | 92 s; never | 117 s; never | 82% | 0.2; 11.2 |
| Vendors | 200 | 0 | 7.5; 343 s | 10.0; 357 s | never | 3% | 2.4; 20.7 |

### What spoils the second run's times

- **The host took about 4 of node 2's 8 cores throughout.** It took about 1 from node 0, and from node 6 until 156 s. Nodes 1 and 4 lost 0.5 or less on average until 240 s. That is less than in the first run's first wave, and node 4 jammed like the rest.
- **The lab was full again,** though for 1.09 million actions and not 3.6 million. The devices' machines had 2.5 to 4.1 cores idle on average, and the busiest as little as 0.4. The host stole 1.0 to 2.1 from them, and their processes waited 2.3 times as long as they ran.

### The second run's timeline

These are for each second, and for all nodes together, but the liar's reads are not counted. Reads that were lost were refused as busy, or failed, as when the caller has gone. A read's time is node 6's mean for its look-up and its peers' signatures.

| Seconds | Syncs | Spends | Reads: answered; lost | A read takes | Connections: dialled; accepted | Packets dropped | Blocks | Node 6's cores: used; idle |
|---|---|---|---|---|---|---|---|---|
| 12 to 24, with 8,600 new devices | 8,400 | 586,000 | 7,800; 280 | 1.2 s | 23,000; 17,000 | 15,000 | 5.0 | 4.7; 1.2 |
| 24 to 36 | 5,900 | 451,000 | 7,900; 580 | 2.2 s | 29,000; 13,000 | 58,000 | 4.3 | 4.1; 1.3 |
| 36 to 60, with node 3 off | 4,800 | 335,000 | 4,900; 850 | 0.7 s | 39,000; 8,400 | 219,000 | 3.7 | 3.7; 1.4 |
| 60 to 96, between the waves | 2,600 | 233,000 | 4,900; 1,000 | 3.5 s | 27,000; 6,300 | 214,000 | 3.8 | 3.9; 1.6 |
| 96 to 156, with 7,000 new devices from 120 s | 1,300 | 109,000 | 6,200; 1,600 | 3.8 s | 33,000; 21,000 | 209,000 | 3.7 | 4.3; 1.2 |
| 156 to 240 | 2,900 | 26,000 | 7,300; 2,200 | 3.7 s | 30,000; 21,000 | 100,000 | 6.0 | 4.6; 1.2 |
| 240 to 300 | 2,800 | 4,700 | 3,900; 4,200 | 4.1 s | 29,000; 22,000 | 64,000 | 6.5 | 4.6; 1.5 |
| 300 to 360 | 2,000 | 2,000 | 3,200; 4,500 | 4.4 s | 28,000; 23,000 | 61,000 | 7.7 | 4.7; 1.4 |
| 360 to 420 | 1,400 | 840 | 3,400; 4,400 | 4.1 s | 12,000; 12,000 | 20,000 | 7.6 | 4.8; 1.5 |

Every listen queue had overflowed by 24 s, before the power was cut. By 120 s, 88% of all spends were confirmed, but only 490,000 syncs had been ordered. Over 12 s, a line carried at most 280 Mbit/s in and 260 out.

These are profiles of 10 s on node 6. The last three rows are not further shares: they come from the same profiles, and from a list of goroutines after each.

| From | 15 s | 45 s | 100 s | 150 s | 200 s | 300 s |
|---|---|---|---|---|---|---|
| Cores | 4.7 | 3.8 | 4.1 | 4.1 | 4.5 | 4.7 |
| Handshakes | 19% | 18% | 14% | 11% | 13% | 14% |
| Its own reads | 9% | 15% | 24% | 24% | 18% | 21% |
| Signing other nodes' reads | 7% | 9% | 15% | 16% | 17% | 23% |
| Collecting garbage | 17% | 16% | 18% | 16% | 15% | 18% |
| Accepting, HTTP and closing | 10% | 9% | 8% | 12% | 12% | 12% |
| Checking syncs and hand-ins | 15% | 13% | 9% | 10% | 10% | 4% |
| Applying, saving, indexing and checkpoints | 16% | 13% | 5% | 3% | 10% | 1% |
| Consensus and the links | 4% | 4% | 4% | 4% | 3% | 3% |
| Cores on look-ups | 0.3 | 0.4 | 0.8 | 0.8 | 1.0 | 1.7 |
| Cores on seeks in the index's database | 0.01 | 0.02 | 0.09 | 0.08 | 0.54 | 1.2 |
| Callers' reads in line for a look-up | 2,453 | 2,266 | 1,396 | 3,162 | 5,331 | 5,656 |

### What limits the second run

1. **Reads wait in line for a look-up, and fill the door meanwhile.** A read keeps its place for up to 5 s in that line, and the door has 6,144 places. From 156 s, nodes 0, 1, 4 and 6 had more files open than that in at least 96% of samples.
   A full door turns refills away with everybody else, although a command that got in then took only 0.3 to 0.6 s. From 96 to 156 s the nodes accepted about three connections for each answer.
2. **That line is narrow while cores stand idle.** It has `ceil(6 × (1 − load))` turns, which a node's own reads share with its peers'. So it had one turn in about three quarters of the samples until 96 s.
   Look-ups got 0.3 to 0.4 of a core in the first wave, while node 6 had over one core idle, and node 4 over two. The line was thousands long by 25 s.
3. **From about 200 s, look-ups go to the database.** Seeks took 1.2 cores at 300 s, against 0.03 in the first run. Most were to find the runs that hold a payee's receipts. From 240 s more reads were lost than answered, and the nodes answered about a fifth as many as in the first run.
   We infer that the first wave's postings had left the index's ring of 1,048,576 heads. The workload has 1.1 million payers, and a hand-in can add a posting. We did not sample the number of postings.
4. **The first wave still has no headroom.** The nodes ordered 8,400 syncs a second of 8,600 before the fault, and 4,800 with node 3 off. We infer that what reads and commands had saved went on hand-ins, since 586,000 spends were confirmed a second, against 342,000.

Memory and the lines were not limits. The liar, which holds answers back, reached 6.8 GiB.

### Mistakes and wrong guesses in the second run

- **We took returns for the whole cause of the jam.** They fell by 85%, and the jam was worse. Fewer returns were not enough, since those who did get in waited inside.
- **We again had no metric for hand-ins, the room or the line for look-ups.** So the timeline shows hand-ins only through the spends that they confirmed.

## The third run jammed, but recovered

In 94b5dcb3 look-ups keep half the cores, the index keeps 4 million heads, a large node lets 2 GiB of garbage gather, and commands may take 230 ms.
The machines are like those of the first run, and the seed is the same. **Does the jam end, does the table hold, and if not, what limits it now?**

It took 66 core-hours. **Node 0 lost power in place of node 3,** because the host was taking 4 to 5 of its 8 cores during the set-up. It fell silent and lost power at 29 s, was started at 90 s, and was voting at 132 s. Node 5 lied as before.

**The jam now ends, at about 195 s, and every promise is kept. But all four times in the table are still missed.** Every sync finished, all 43.2 million receipts settled, and no spend was refused.
There were 1.0 million hand-ins and 804,000 returns, and 53% of devices settled in one visit.

| | Target | This run | The second run |
|---|---|---|---|
| Informed, p99 | 5 s | **179 s** (the median is 11.7 s) | never (63 s) |
| Every vendor informed | 15 s | **248 s** | never |
| All of a device's receipts settled, p99 | 120 s | **243 s** (the median is 57 s) | never (143 s) |
| The last receipt, after the end | 30 s | **46 s** | 5.3% open after two minutes |
| An honest node's memory | 8 GiB | 5.8 GiB | 4.3 GiB |
| Promises | all | all | two broken |

| Who | Devices | Unfinished | The wait: median; p99 | Informed: median; p99 | Settled: median; p99 | In one visit | Returns; connections, each |
|---|---|---|---|---|---|---|---|
| The first wave | 498,727 | 0 | 2.9; 197 s | 4.9; 198 s | 124; 253 s | 11% | 1.6; 9.4 |
| The second wave | 401,489 | 0 | 14.5; 82 s | 16.4; 83 s | 17.3; 84 s | 98% | 0.02; 3.9 |
| Rural devices | 100,152 | 0 | 5.3; 160 s | 7.8; 164 s | 16.5; 208 s | 83% | 0.2; 4.2 |
| Vendors | 200 | 0 | 3.3; 215 s | 5.6; 215 s | 193; 248 s | 4% | 3.0; 14.0 |

### What spoils the third run's times

- **The host took less than before, so not all of the gain is the build's.** From 36 to 96 s it took 1.5 cores from nodes 2 and 3, 0.8 from node 4, 0.4 from node 1 and 0.2 from node 6. No honest node was half a machine throughout, as node 2 was in the second run.
  Node 0 lost little in the timed part, so the choice of it probably gained nothing. It did leave the sites with two, two and one honest nodes, where the other runs had three, one and one.
- **The lab was full for 968,000 actions.** Until 192 s the devices' machines had 2.4 to 3.4 cores idle on average, and the busiest as little as 0.7. The host stole about 1.1 from them, and their processes waited 2.2 times as long as they ran.

### The third run's timeline

The columns are those of the second run. Payees who were put off are now counted, by `tallyline_put_off_total`. There were 808,000 such answers.

| Seconds | Syncs | Spends | Reads: answered; lost | Put off | A read takes | Connections: dialled; accepted | Packets dropped | Blocks | Node 6's cores: used; idle |
|---|---|---|---|---|---|---|---|---|---|
| 12 to 24, with 8,600 new devices | 8,800 | 611,000 | 8,800; 930 | 8,500 | 3.5 s | 21,000; 19,000 | 6,000 | 6.7 | 4.8; 1.2 |
| 24 to 36 | 8,400 | 569,000 | 10,700; 1,400 | 10,200 | 2.2 s | 24,000; 21,000 | 7,000 | 6.3 | 4.7; 1.2 |
| 36 to 60, with node 0 off | 5,900 | 372,000 | 7,600; 510 | 6,800 | 3.6 s | 42,000; 13,000 | 142,000 | 4.8 | 4.5; 1.3 |
| 60 to 96, between the waves | 2,200 | 244,000 | 8,000; 1,100 | 5,200 | 3.3 s | 37,000; 25,000 | 250,000 | 4.8 | 4.7; 1.0 |
| 96 to 120 | 910 | 111,000 | 10,700; 1,000 | 3,500 | 3.2 s | 35,000; 30,000 | 189,000 | 6.0 | 4.7; 1.0 |
| 120 to 156, with 7,000 new devices | 3,700 | 41,000 | 12,500; 570 | 2,000 | 2.7 s | 36,000; 23,000 | 173,000 | 6.1 | 4.8; 0.9 |
| 156 to 180 | 7,100 | 18,000 | 13,700; 300 | 640 | 2.8 s | 37,000; 18,000 | 187,000 | 5.6 | 4.7; 1.0 |
| 180 to 216 | 5,300 | 6,400 | 11,000; 380 | 160 | 1.0 s | 9,500; 12,000 | 53,000 | 8.3 | 4.0; 2.0 |
| 216 to 300 | 800 | 390 | 1,800; 50 | 0 | 0.04 s | 1,400; 1,500 | 0 | 14 | 1.7; 4.5 |

Node 6 was usually the slowest honest node at reads. Node 1's took 0.8 to 1.9 s from 12 to 192 s. Over 12 s, a line carried at most 335 Mbit/s in and 320 out.
These are profiles of 10 s on node 6, and as before the last three rows are not further shares.

| From | 15 s | 45 s | 100 s | 150 s | 200 s |
|---|---|---|---|---|---|
| Cores | 4.6 | 4.2 | 4.8 | 4.8 | 2.8 |
| Handshakes | 16% | 12% | 15% | 15% | 18% |
| Its own reads | 9% | 15% | 25% | 19% | 31% |
| Signing other nodes' reads | 7% | 13% | 18% | 12% | 4% |
| Collecting garbage | 7% | 7% | 6% | 7% | 6% |
| Accepting, HTTP and closing | 13% | 10% | 13% | 12% | 12% |
| Checking syncs and hand-ins | 14% | 10% | 10% | 13% | 9% |
| Applying, saving and indexing | 23% | 12% | 6% | 6% | 3% |
| Checkpoints | 0% | 13% | 0% | 9% | 0% |
| Consensus and the links | 6% | 5% | 4% | 5% | 8% |
| Cores on look-ups | 0.4 | 0.7 | 1.1 | 0.7 | 0.6 |
| Cores on seeks in the index's database | 0.00 | 0.07 | 0.16 | 0.06 | 0.11 |
| Callers' reads in line for a look-up | 4,474 | 4,626 | 5,914 | 5,124 | under 4 |

Two of the second run's limits are gone. Seeks took at most 0.17 of a core, against 1.2, and garbage took 7% of the time, against 17%.

### What limits the third run

1. **Five honest nodes cannot carry the first wave.** Six just did, with about one core idle on each and 0.9 in the tunnel. With node 0 off, they ordered 5,900 syncs a second of 8,600.
   All nodes also wrote a checkpoint at once in each wave, from 45 s and from 152 s, for 8 to 16 s. Syncs fell from 7,200 to 4,600 a second around the first, but the doors were filling then too.
2. **Reads still fill the door, and refills wait outside with them.** From 60 to 180 s the honest nodes had about 6,200 files open, and a command that got in took 0.5 to 0.7 s. From 96 to 120 s they accepted 30,000 connections a second for 11,600 answers, and ordered only 910 syncs.
   Nearly every read of the first wave put its payee off, so the same door had to take those payees again.
3. **Look-ups have three to six turns, but use about one core or less.** In the first wave they wait for the locks of the ledger and the index. Applying blocks took 53% of node 6's wall time until 26 s, and about a third of node 1's. In three of four lists of goroutines from that wave, every holder of a turn was waiting for such a lock.
   In a trace of one second on node 1 at 160 s, look-ups waited 0.4 s for the locks, and 1.1 s for a processor after they had been given a turn. A peer's request for a signature waits in the same line, so about 2,000 of node 1's reads were waiting for peers.

Memory and the lines were not limits. The liar reached 7.1 GiB.

### Mistakes and wrong guesses in the third run

- **We took the number of turns for the limit on look-ups.** With at least three times as many, node 6's look-ups got 0.4 of a core at 15 s, where they had got 0.3, and its line was longer.
- **Stolen time in the set-up did not foretell it in the run.** Node 0 lost 1.1 cores in the first 12 s, and 0.6 in the next.

## The fourth run did not jam

In 0c10d6da a returning payee in a great crowd hangs up if it is not let in within about a second, and quick look-ups have three turns for each core.
The seed is 5300102, and node 3 loses power whatever the host steals. **Do refills now go first, does the table hold, and if not, what limits it?**

It took 51 core-hours. Node 3 fell silent and lost power at 29 s, was started at 90 s, and was voting at 128 s. Node 5 lied as before.

**Refills now mostly go first, and every promise is kept. But three of the table's four times are still missed.** The second wave, taken alone, meets its targets.
Every sync finished, all 43.3 million receipts settled, and no spend was refused. There were 1.2 million hand-ins and 1.8 million returns, and 52% of devices settled in one visit.

| | Target | This run | The third run |
|---|---|---|---|
| Informed, p99 | 5 s | **14.5 s** (the median is 1.4 s, and the longest 107 s) | 179 s (11.7 s) |
| Every vendor informed | 15 s | **21.5 s** | 248 s |
| All of a device's receipts settled, p99 | 120 s | **156 s** (the median is 8.5 s) | 243 s (57 s) |
| The last receipt, after the end | 30 s | 5.5 s | 46 s |
| An honest node's memory | 8 GiB | 5.7 GiB | 5.8 GiB |
| Promises | all | all | all |

| Who | Devices | Unfinished | The wait: median; p99 | Informed: median; p99 | Settled: median; p99 | In one visit | Returns; connections, each |
|---|---|---|---|---|---|---|---|
| The first wave | 498,857 | 0 | 1.7; 11.5 s | 2.1; 17.3 s | 80; 163 s | 8% | 3.5; 7.9 |
| The second wave | 400,835 | 0 | 0.7; 3.4 s | 0.9; 3.8 s | 1.0; 15.4 s | 99% | 0.02; 1.8 |
| Rural devices | 100,435 | 0 | 1.9; 13.5 s | 2.6; 17.3 s | 3.3; 116 s | 85% | 0.4; 2.6 |
| Vendors | 200 | 0 | 1.4; 9.3 s | 1.9; 14.0 s | 143; 185 s | 0% | 5.9; 12.1 |

### What spoils the fourth run's times

- **The host took less than in any earlier run, so not all of the gain is the build's.** Until 120 s it took 0.4 of a core or less from each honest node that was serving. The seed is new too, and the build has two changes for speed, so we cannot say what each gained by itself.
- **The lab was never full, but its processes waited 1.9 times as long as they ran.** Until 180 s the devices' machines had 2.5 to 4.7 cores idle on average, and the busiest as little as 0.8. The host stole 0.3 to 0.8 from them.

### The fourth run's timeline

The columns are those of the third run. Payees were put off 982,000 times. Outside 36 to 120 s, most of the dropped packets were the liar's.

| Seconds | Syncs | Spends | Reads: answered; lost | Put off | A read takes | Connections: dialled; accepted | Packets dropped | Blocks | Node 6's cores: used; idle |
|---|---|---|---|---|---|---|---|---|---|
| 12 to 24, with 8,600 new devices | 8,700 | 840,000 | 10,200; 30 | 9,700 | 0.11 s | 17,000; 17,000 | 46 | 8.7 | 4.4; 1.5 |
| 24 to 36 | 8,400 | 676,000 | 13,200; 75 | 12,100 | 0.20 s | 23,000; 23,000 | 1,400 | 7.2 | 4.7; 1.3 |
| 36 to 60, with node 3 off | 7,700 | 388,000 | 13,000; 200 | 10,500 | 0.30 s | 39,000; 19,000 | 71,000 | 6.2 | 4.6; 1.3 |
| 60 to 66, with the rest of the wave | 8,000 | 310,000 | 13,400; 500 | 8,300 | 0.33 s | 35,000; 16,000 | 108,000 | 5.7 | 4.6; 1.4 |
| 66 to 78 | 1,900 | 220,000 | 16,400; 920 | 8,100 | 0.61 s | 30,000; 23,000 | 27,000 | 6.2 | 5.0; 1.0 |
| 78 to 120 | 4,200 | 64,000 | 17,200; 1,100 | 4,900 | 0.39 s | 36,000; 26,000 | 81,000 | 6.4 | 4.9; 1.1 |
| 120 to 144, with 7,000 new devices | 7,000 | 20,000 | 18,700; 350 | 2,100 | 0.22 s | 23,000; 22,000 | 4,700 | 6.8 | 4.8; 1.3 |
| 144 to 180 | 8,200 | 7,800 | 13,600; 550 | 180 | 0.07 s | 14,000; 13,000 | 180 | 8.6 | 3.6; 2.6 |
| 216 to 300 | 370 | 18 | 370; 2 | 0 | 0.03 s | 390; 390 | 0 | 17 | 0.6; 7.0 |

Over 12 s, a line carried at most 265 Mbit/s in and 340 out. These are profiles of 10 s on node 6, and as before the last three rows are not further shares.

| From | 15 s | 45 s | 100 s | 150 s |
|---|---|---|---|---|
| Cores | 4.4 | 4.6 | 4.9 | 3.4 |
| Handshakes | 22% | 20% | 17% | 19% |
| Its own reads | 16% | 18% | 28% | 19% |
| Signing other nodes' reads | 6% | 15% | 18% | 20% |
| Collecting garbage | 5% | 7% | 5% | 4% |
| Accepting, HTTP and closing | 11% | 11% | 11% | 11% |
| Checking syncs and hand-ins | 15% | 11% | 11% | 14% |
| Applying, saving and indexing | 17% | 11% | 3% | 4% |
| Checkpoints | 0% | 0% | 2% | 0% |
| Consensus and the links | 5% | 6% | 3% | 4% |
| Cores on look-ups | 0.5 | 0.8 | 1.2 | 0.9 |
| Cores on seeks in the index's database | 0.03 | 0.04 | 0.13 | 0.18 |
| Callers' reads in line for a look-up | 60 or fewer | 774 | 642 | 60 or fewer |

The line for look-ups is no longer a limit. A read took a fifth as long as in the third run, or less.

### What limits the fourth run

1. **Five honest nodes fall about three seconds behind the first wave.** They used 4.5 to 4.9 cores each, and the tunnel 0.8, which left 1.0 to 1.5 idle. Syncs ordered were 6,500 behind the devices that had come at 30 s, and 30,000 behind from 48 to 60 s. They had caught up by 66 s.
   Every honest listen queue began to overflow between 36 and 39 s, and went on until 108 s or later. We infer that dropped packets, and visits to the dead node and the liar, make the long waits. The report does not give waits by time or by node.
2. **Most of that backlog grew during a checkpoint,** from 36 to 45 s, when syncs fell to 6,900 a second. Returns were rising then too, so we cannot part the two causes.
3. **Returns still take much of the nodes' time, and many are put off again.** From 36 to 60 s the nodes answered 13,000 reads a second for 7,700 syncs, and put off 10,500 of those readers. Reads and handshakes were over half of a node's time.
   Only 8% of the first wave settled in one visit, and no vendor did. Of all spends, 98% were confirmed by 120 s, so late settling is mostly the wait to come back and be told.
4. **The door is full between the waves,** with about 6,200 files open from 78 to 114 s, and rural refills must pass it. At 100 s over half of the connections on nodes 0 and 6 were waiting for their caller's next request.
   From 78 to 120 s the nodes also ordered 172,000 more syncs than there were new devices. We take those for second refills after income, but no metric says so.
5. **A node that is starting takes callers whom it cannot serve.** Node 3 accepted 2,200 to 6,100 connections a second from 90 s, and answered no read until about 132 s.

Memory and the lines were not limits. The liar reached 7.0 GiB.

### Mistakes and open questions in the fourth run

- **We had not looked at reads that are refused as `stale_height`.** There were 6,800 a second from 12 to 24 s, and 6,600 from 144 to 180 s, which is nearly one for each new device. There were almost none from 36 to 78 s. The third run had about one for each device too, but only when it was quiet. We do not know the cause or the cost, and the timeline leaves them out.
- **We did not count the payees who hung up.** Returns outnumber put-offs by 815,000, where the two were about equal in the third run. That is probably their number.

## The question for the fifth run

The fourth run's build broke the bound on liars ([bug 3811](bugs/3811-giving-way-outlasts-the-bound-on-liars.md)). With the fix, a payee must queue again after 51 s, and after 81 s, unless three nodes have put it off.
**Do refills still go first, or does the jam of the third run come back?** One machine cannot say, since a tenth of the federation is over before those times. The seed is new, so this is also the table's second seed.

## The fifth run jammed again

The build is 22b7b423, and the seed is 5400101. It took 59 core-hours. Node 3 lost power at 29 s, was started at 90 s, and was not voting until 219 s. Node 5 lied as before.

**Refills no longer go first. The jam came back, and lasted until about 205 s. Every promise is kept, but all four times are missed.** Every sync finished, all 43.1 million receipts settled, and no spend was refused.
The machines were also slower, so this run does not show how much of the loss is the fix's.

| | Target | This run | The fourth run |
|---|---|---|---|
| Informed, p99 | 5 s | **87 s** (the median is 7.0 s, and the longest 282 s) | 14.5 s (1.4 s) |
| Every vendor informed | 15 s | **123 s** | 21.5 s |
| All of a device's receipts settled, p99 | 120 s | **217 s** (the median is 58 s) | 156 s (8.5 s) |
| The last receipt, after the end | 30 s | **57 s** | 5.5 s |
| An honest node's memory | 8 GiB | 5.8 GiB | 5.7 GiB |
| Promises | all | all | all |

| Who | Devices | The wait: median; p99 | Informed: median; p99 | Settled: median; p99 | In one visit | Returns; connections, each |
|---|---|---|---|---|---|---|
| The first wave | 499,113 | 2.9; 74 s | 3.2; 79 s | 112; 235 s | 8% | 3.6; 11.1 |
| The second wave | 401,065 | 12.8; 71 s | 13.4; 72 s | 14.7; 74 s | 96% | 0.08; 4.2 |
| Rural devices | 100,405 | 5.3; 156 s | 6.2; 158 s | 12.6; 215 s | 82% | 0.4; 4.4 |
| Vendors | 200 | 3.0; 58 s | 3.5; 66 s | 203; 257 s | 0% | 6.9; 18.3 |

The timeline's rates are for each second, with the fourth run's in brackets. Its last column, and every figure below about when a device came, is from the records of 3 of the 18 machines with devices. Their p99 is 91 s.

| Seconds | Syncs | Reads answered | Connections: dialled; accepted | Packets dropped | Devices with no refill yet, at the end |
|---|---|---|---|---|---|
| 12 to 24 | 8,400 (8,700) | 9,000 (10,200) | 20,000; 17,000 | 5,500 | 20,000 |
| 36 to 51, with node 3 off | 7,100 (7,300) | 9,200 (12,500) | 37,000; 15,000 | 59,000 | 55,000 |
| 51 to 66, when payees begin to queue | 6,000 (8,300) | 8,800 (13,700) | 51,000; 12,000 | 203,000 | 53,000 |
| 78 to 120, between the waves | 1,500 (4,200) | 12,000 (17,200) | 43,000; 16,000 | 247,000 | 17,000 |
| 120 to 144, with the second wave | 3,600 (7,000) | 12,500 (18,700) | 44,000; 15,000 | 290,000 | 119,000 |
| 144 to 180 | 5,800 (8,200) | 12,400 (13,600) | 44,000; 19,000 | 269,000 | 172,000 |
| 180 to 216 | 5,800 (1,200) | 12,500 (1,500) | 13,000; 14,000 | 95,000 | 8,000 |

### What spoils the fifth run's times

- **The host took 1.1 cores from node 6 until 216 s,** against 0.3 in the fourth run, and 0.2 or 0.3 from nodes 0, 1, 2 and 4. It took about 3.6 from node 3 while that loaded its checkpoint. With one node off and one slow on purpose, a quick quorum needs node 6.
  The node's code had not changed. Yet from 12 to 24 s, before the fix can act, a command took 720 ms where it had taken 390. Node 1's checkpoints in the set-up took a quarter longer too.
- **504,000 actions found the lab full,** so the nodes met a smaller crowd than real devices would make. The lab's processes waited 1.9 times as long as they ran.

### What limits the fifth run

1. **Returns fill the listen queues, and refills wait among them.** From 90 to 120 s some 20,000 devices had no refill. Only 620 a second got one, while the nodes answered 12,600 reads a second and had about one core idle each.
   At 100 s node 0 had 4,271 reads in line for a look-up. The second wave, which met its targets in the fourth run, came into that jam.
2. **The first wave was falling behind before any payee had to queue.** Devices that came before node 3 lost power were informed in 7.8 s at p99. The backlog grew from 33,000 at 42 s to 85,000 at 60 s.
   Node 6 spent just those 20 s on a checkpoint, so we cannot part that from the fix.
3. **A node that is starting holds its callers.** It has 6,144 places, and begins 500 handshakes a second ([bug 205](bugs/205-a-stranger-in-the-queue.md)), so a refusal takes about 12 s by arithmetic. Node 3's places were full throughout, and its listen queue until 144 s.
   It accepted 554,000 connections, an eighth of all that were dialled meanwhile, and told 44,000 that it was `unavailable`. The rest hung up or were closed, and no metric says which.
   That explains little of the miss. A held device joins another queue after a second or so, and if every wait had ended at 90 s, p99 would still be 38 s. The records do not name nodes, so we cannot give its share of the rest.
   Its absence probably cost more. It took 39 s to replay and 88 s to catch up, against 17 and 21, so five honest nodes served the second wave. We do not know why it caught up so slowly, with cores idle.
4. **The slowest devices outlast the jam.** Of the slowest 1%, 59% were refilled after 210 s. We infer that they were resting after being turned away, and [shorter rests have done worse](storms.md).

### Mistakes in the fifth run

- **We changed the build, the seed and the machines at once.** Only the fourth run's build on the same machines could have priced the fix.
- **We had said that the report cannot give waits by time.** The records can, and we did not keep the fourth run's.

## The question for the sixth run

The fifth run changed the build, the seed and the machines at once. **What does keeping the bound on liars cost, on the same machines and with the same seed?**
So this run plays the federation twice on one set of machines: with d6857fc6, which gives way for three minutes, and with 22b7b423, which keeps the bound. The nodes' code is the same in both.

## The sixth run could not price the bound

Both builds played the seed 5400102 on the same 26 machines, each from an empty ledger, and 22b7b423 went first. Node 5 lied, and node 3 lost power at 29 s and was started at 90 s. The two plays and their checks took 117 core-hours.

**Both jammed and missed all four times, and the checker found no broken promise in either. The build that gives way did worse, but the host took over half of node 6's cores from it. So we still do not know what the bound costs.**
In both, every sync finished, all 43.0 million receipts settled, and no spend was refused. Two times in a cell are the median and p99.

| | Target | Keeps the bound (22b7b423) | Gives way (d6857fc6) |
|---|---|---|---|
| Informed | 5 s at p99 | 6.7; **95 s** | 21; **244 s** |
| … in the first wave | | 3.8; 91 s | 9.6; 256 s |
| … in the second wave | | 10.9; 68 s | 26; 86 s |
| … of rural devices | | 6.0; 160 s | 18; 222 s |
| Every vendor informed | 15 s | **229 s** | **264 s** |
| All of a device's receipts settled | 120 s at p99 | 55; **204 s** | 99; **253 s** |
| … in the first wave | | 110; 219 s | 182; 263 s |
| … in the second wave | | 11.8; 69 s | 29; 114 s |
| … of rural devices | | 11.3; 214 s | 30; 245 s |
| … of vendors | | 190; 234 s | 223; 270 s |
| The last receipt, after the end | 30 s | **32 s** | **106 s** |
| An honest node's memory | 8 GiB | 5.9 GiB | 5.8 GiB |
| Promises | all | all | all |
| Cores stolen from node 6, in each of the first three minutes | | 2.1, 0.6 and 0.3 | 4.9, 4.5 and 3.9 |
| Cores stolen from each other honest node, over those minutes | | 0.2 to 0.5 | 0.1 to 1.1 |
| A command from 12 to 24 s, on nodes 0 to 4 | | 760 to 790 ms | 590 to 650 ms |
| … on node 6 | | 1.3 s | 7.1 s |
| Node 3 voted again at | | 215 s | 119 s |
| Actions that found the lab full | | 371,000 | 2.1 million |

### What spoils the comparison

- **The same machines were not the same a quarter of an hour later.** In the second play node 6 fell behind at 23 s, and took no part until 75 s. With node 3 off, every quorum then needed the slow liar.
  From 36 to 78 s a command took 3 to 4 s on nodes 0, 1, 2 and 4, where it had taken 0.7 to 0.8 s, and they had about three cores idle or more.
- **The plays had parted before the builds can differ,** which is at about 51 s. From 36 to 51 s the nodes ordered 7,400 syncs a second in the first, and 2,600 in the second. By then 62,000 and 153,000 devices had no refill.
- **The lab was full in both.** The host stole about 1.1 cores from a machine with devices on average, and 4 from the worst. The lab's processes waited 2.2 to 2.3 times as long as they ran.
- **Each build played once, in one order.** The second had new keys and other ports, so that the first committee could be started again beside it for its check.

### What the sixth run shows

1. **The build that keeps the bound has jammed on both of its seeds,** with 87 and 95 s at p99. As in the fifth run, its first wave was already behind before any payee had to queue, and node 6 was short of cores. So neither run blames the bound, and neither clears it.
2. **Giving way does not prevent a jam when a third node is slow.** That is one fault more than the targets ask for, and it cost only time. The fourth run's 14.5 s is from one run, in which the host took little.
3. **A node catches up slowly while the committee is at full speed.** Node 3 took 106 s in the first play, with over three cores idle, and 88 s in the fifth run. So five honest nodes served the second wave both times. In the second play it took 8 s, when blocks came at 2.9 a second and not 5. We have not found the cause.

**Our mistake was to take the same machines for the same cores.** Node 6 lost 3.8 and 3.0 cores in the two set-ups. We did not look, since a set-up had not foretold the run before. Pricing the bound needs cores that nobody else uses, or several plays of each build in turn.

## The question for the seventh run

Four fixes have since changed what happens in a crowd: [3920](bugs/3920-a-stall-is-invited-and-then-put-off.md), and [4000 to 4002](review-of-the-final-fixes.md). None has run in one of this size, and one machine cannot hold it.
**Does the build that we release keep every promise on the whole federation, and what are its times?** The manual gives this run's figures, whatever they are.

## The seventh run kept every promise, and jammed

The build is 04158904, and the seed is 5400103. It took 70 core-hours. Node 5 lied as before. Node 3 lost power at 29 s, was started at 90 s, and was not voting until 206 s, since it took 29 s to replay and 86 s to catch up.

**The checker found no broken promise, but three of the four times are missed.** Every sync finished, all 43.2 million receipts settled, and no spend was refused.

| | Target | This run |
|---|---|---|
| Informed, p99 | 5 s | **66 s** (the median is 4.8 s, and the longest 264 s) |
| Every vendor informed | 15 s | **205 s** (the median is 2.7 s) |
| All of a device's receipts settled, p99 | 120 s | **194 s** (the median is 47 s) |
| The last receipt, after the end | 30 s | 24 s |
| An honest node's memory | 8 GiB | 5.8 GiB |
| Promises | all | all |

| Who | Devices | The wait: median; p99 | Informed: median; p99 | Settled: median; p99 | In one visit |
|---|---|---|---|---|---|
| The first wave | 498,352 | 2.4; 62 s | 2.8; 66 s | 101; 203 s | 7% |
| The second wave | 401,227 | 6.8; 54 s | 7.2; 56 s | 7.6; 60 s | 98% |
| Rural devices | 100,060 | 3.9; 136 s | 4.6; 138 s | 8.5; 191 s | 82% |
| Vendors | 200 | 2.2; 47 s | 2.7; 83 s | 181; 229 s | 1 of 200 |

The jam has the fifth run's shape. From 51 to 180 s the listen queues dropped 177,000 to 268,000 packets a second, and five honest nodes served the second wave.
The times are shorter than the fifth run's, but the seed and the machines differ too, so we cannot credit the fixes.

### What spoils the seventh run's times

**We replaced two machines before any device had started.** In the last minute of a first enrolment the host took 2.7 cores from node 0, 2.1 from node 2 and 1.1 from node 6. We replaced the first two, once each, and began again from an empty ledger.
In the second enrolment it took 1.8 from node 3 and 1.5 from node 4, and we went on. There was one timed run.

| Cores stolen from node | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| 0 to 60 s | 1.5 | 0.4 | 0.3 | 1.2, while up | 1.4 | 0.2 | 0.9 |
| 60 to 120 s | 0.8 | 0.2 | 0.2 | 1.4, while up | 0.3 | 0.7 | 1.6 |
| 120 to 180 s | 0.7 | 0.3 | 0.2 | 1.0 | 0.3 | 1.1 | 0.2 |

- **Replacing them did not give us quiet machines.** Node 6 lost 2.5 cores from 51 to 66 s, just when the jam set in and payees began to queue. So this run cannot price the bound either.
- **The lab was seldom full.** Only 3,913 actions found it so, against 504,000 in the fifth run. But its processes waited 2.6 times as long as they ran, and began actions 0.9 s late at p99. Until 180 s the host stole 1.2 cores from a machine with devices on average, and 3.7 from the worst.

## Why we kept the bound on liars, and what to try next

The only run that did not jam gave way for three minutes, which breaks the bound. It also had the quietest host, and the same build did worst of all on a busy one. So we do not know what the bound costs, and we kept it, since it is a promise.
To undo that, make `until` in `client/knock.go` always `longestKnocking` after the first visit.

We thought of these, and built none.

| Option | What we expect |
|---|---|
| Take f+1 full doors as proof that an honest node has no room | It is small, but a slow line looks the same, so the bound would gain an exception. |
| The node that puts a payee off shows it that f peers have signed that they have no room either | One visit would then prove the shortage, so payees could give way for three minutes within the bound. It is a new signed message. We would try this first. |
| A second port for returns, which a node serves only when the first is empty | Refills would go first with no help from devices. Every charter and proxy would need the address. |
| Find out why a restarted node catches up in 86 to 106 s with cores idle | It took 21 s in the fourth run. Meanwhile five honest nodes must serve the second wave. |
| Let the lab's stopped clocks run on from where they stood | Each device would save a refused question and a round trip. That is the lab's cost, and not a wallet's. |
