# The full size, on separate machines

## The questions

One 32-core machine holds a tenth of `federation.json`, and is already short of processors there. So it cannot tell the nodes' limit from the lab's. Nor can it hold 200,000 processes, or lose one node's power.

1. **Does the whole of `federation.json` hold** on seven nodes of 8 cores and 1 Gbit/s in three sites, with one lying and one losing power at the peak?
   The targets are 99% informed within 5 s, every vendor within 60 s, the last receipt 30 s after the end, and 8 GiB for a node. How much of the lines does it take?
   On the same machines, with no cap on the lines, is the whole burst in one second informed within 40 s?
2. **Does the whole burst hold when each of its 200,000 devices is a process with its own files?**

## The fewest machines

The federation's first wave brings 8,300 devices a second, and a device costs the lab about 7 ms. That is 58 cores, before the virtual network's own work. So the first question gets twelve machines of 8 cores for the devices, and one for the desk.

We rehearsed the steps on one machine, with `bench/found.sh`, two shards, a liar and 100 devices. No promise was broken.

## The first run collapsed

This was `federation.json` with seed 8401, at d2daf9ed. The sites were 30 ms apart. The machines are virtual, and their network runs on their own cores: about two of a node's eight.
Each had 20,000 files for a process and 16,384 local ports. We began the faults 57 s late, so the liar started at 57 s, and the power was off from 87 to 147 s.

**The committee was already in a collapse by congestion before either fault, and it never came out.** Two minutes after the last round, some devices still had no refill.

| Seconds | Syncs confirmed a second | Reads answered a second, at one node |
|---|---|---|
| 69 to 94 | 2,050 | 400 |
| 94 to 144 | 1,250 | 390 |
| 144 to 245 | 1,120 | 28 |
| 245 to 371 | 1,530 | 19 |

- Consensus was nearly idle, with some 30 commands waiting.
- That node accepted 2.5 million connections, and its listen queue overflowed 10.9 million times. One machine's devices opened 1.9 million, which is over 20 each.
- The node used three or four cores. At 110 s, handshakes took 29% of its time, collecting garbage 15%, and finding a place for a new connection 8%.
- The devices' machines were full too, and spent half of their time in the kernel.
- An honest node's memory peaked at 3.7 GiB. The one that lost power replayed for 28 s, and was voting 35 s after its start.

We infer that devices gave up on slow handshakes and called more nodes, so that the nodes spent their time greeting callers who had left. At a tenth of the size the wave lasts six seconds, which is over before that can build up.

The record was never judged. One shard's came too late, and the checker ran out of the desk's 32 GB after five minutes. It now keeps its heap within the machine.

## The second run collapsed later

This was seed 8402 at b0c84297, whose devices make fewer connections as their nodes get slower. The devices had 18 machines, which were not full. The liar lied from the start, and the power was off from 30 to 90 s.

| Seconds | Syncs confirmed a second | At one node: reads; calls to wait |
|---|---|---|
| 14 to 39 | 6,600 | 1,290; 3,490 |
| 39 to 64 | 5,400 | 1,230; 2,820 |
| 64 to 115 | 2,500 | 840; 2,820 |
| 115 to 165 | 5,000 | 900; 2,670 |
| 191 to 367 | 550 | 70; 110 |

- At first, calls to wait took most of the handshakes. The door gave everyone a seat, and then took it back for want of descriptors, so payees called again at once.
- After 190 s the doors were full of handshakes that never came to a request. Each waiting device dialled every seven seconds, and one node sent 8.5 million SYN cookies.
  We infer that the flood of small packets made round trips longer than the two seconds for which a full door waits.
- A node's memory peaked at 3.9 GiB. Over 20 s, its line carried at most 354 Mbit/s in and 160 out.

This record was not judged either. The checker stayed at its limit of 26 GB, and we stopped it after nine minutes, wrongly: it had reached its last step. It now replays only two nodes at a time at that size.

## The third run was judged, and failed

This was seed 8403 at 05f65c24, on the same number of machines and with the same faults. Devices that cannot get through now stay away for longer and longer.
The door's fix of seats was meant to be in this build, but a later commit had undone it by accident.
The committee confirmed 2,300 to 6,000 syncs a second for 190 s, and then 650 to 1,300. [Storms of connections](storms.md#the-third-run-and-what-to-build-next) has the causes, and what to build next.

| Who | Devices | No refill by the deadline | The wait: median; p99 | Informed: median; p99 | Connections |
|---|---|---|---|---|---|
| The first wave | 497,828 | 123 | 6.5; 78 s | 7.1; 108 s | 17.1 |
| The second wave | 401,417 | 23,391 | 10.0 s; never | 10.7 s; never | 13.7 |
| Rural devices | 100,331 | 6,850 | 17.1 s; never | 23.4 s; never | 14.0 |
| Vendors | 200 | 0 | 7.8; 94 s | 10.4; 102 s | 17.5 |

`eventually_confirmed` and `receipts_settle` were broken: 19.8 million of 43.3 million receipts had settled. No other promise was, and no spend was refused.
The lab began rounds 4.7 s late at p99, and its processes waited for a processor 2.5 times as long as they ran, although the machine that we looked at was about half idle. So these times are partly the lab's.
A node's memory peaked at 3.9 GiB. Over 40 s, one node's line carried at most 232 Mbit/s in and 119 out. The check took under nine minutes, and about 22 GB when we looked.

Even before the jam, these nodes served at most 6,600 syncs a second, with 6.5 of their 8 cores busy. The first wave brings 8,300. So ending the jam will not meet the target of 5 s by itself.

## The fourth run did not jam

This was seed 8405 at c305d166, which has the door's two fixes of seats. The machines and the faults were as before. **Every device that came back was refilled, and its spends confirmed.** These were other machines, so not all of the gain need be the fixes'.

| Who | Devices | The wait: median; p99 | Informed: median; p99 | Connections |
|---|---|---|---|---|
| The first wave | 498,730 | 1.5; 9.5 s | 1.8; 20.5 s | 7.4 |
| The second wave | 401,372 | 2.2; 18.2 s | 2.8; 22.9 s | 5.3 |
| Rural devices | 100,350 | 2.4; 13.1 s | 3.1; 19.1 s | 5.3 |
| Vendors | 200 | 1.5; 7.9 s | 2.8; 32.1 s | 8.2 |

**The check named two broken promises.** `receipts_settle` was broken, since 797,197 of 43.1 million receipts were open after two minutes. `true_news` was named for 8 devices, and their traces showed [a mistake in the checker](bugs/1820-a-read-held-to-a-refill-that-never-arrived.md).

| Seconds | Syncs confirmed a second | At one node, each second: reads; calls to wait; connections |
|---|---|---|
| 4 to 64 | 7,300 to 8,900 | 1,400; 2,200; 2,100 |
| 74 to 114 | 350 | 400; 2,300; 1,600 |
| 129 to 189 | 6,100 to 7,500 | 1,700; 2,700; 2,600 |
| 204 to 294 | 380 | 1,400; 3,600; 2,300 |
| 309 to 414 | 1,000 | 1,600; 1,900; 1,800 |

- **Handshakes stalled in the node's listen queue.** It was full from about 54 to 65 s, from 155 to 197 s, and from 309 to 370 s, and a probe's handshake then took from 1.2 s to over 4. The probe nearly always reached the same node's idle port within 10 ms.
  So in this run it was not the network, as we had guessed of the earlier ones. The devices' machine that we watched had three cores idle.
- At those times a node accepted 1,400 to 3,200 connections a second, and its door was never full. It used five cores, its virtual network nearly two, and about one was idle.
- In the second wave, handshakes took 22% of a node's time, collecting garbage 16%, signing other nodes' reads 12%, and its own reads 11%.
- When the rush ended, the payees' own queue made nodes count as crowded, so they sent payees away again. f32f5a7a changed that.
- An honest node's memory peaked at 3.8 GiB. Over 20 s, the four lines that we looked at carried at most 241 Mbit/s in and 254 out. The node that lost power was voting 27 s after its start.

We lost eight minutes by letting the slow liar lie during the set-up, which then made 2,500 syncs a second and not 18,000. It should begin at time 0.

## The fifth run had better waves, and a worse end

This was seed 8407 at d92774d5, on the fourth run's nodes and with the same faults. Payees with no seat now call less often, and are not sent away after the rush. Again every device that came back was refilled, and its spends confirmed.
A second committee was on five of the nodes' machines. It finished its set-up in the first half minute, and was then idle.

| Who | Devices | The wait: median; p99 | Informed: median; p99 | Connections |
|---|---|---|---|---|
| The first wave | 498,352 | 1.1; 7.0 s | 1.6; 18.0 s | 8.0 |
| The second wave | 401,121 | 1.4; 4.1 s | 1.9; 4.7 s | 5.8 |
| Rural devices | 100,137 | 2.2; 7.9 s | 2.8; 12.8 s | 5.8 |
| Vendors | 200 | 1.0; 8.0 s | 1.6; 19.0 s | 6.7 |

| | Target | The fourth run | The fifth |
|---|---|---|---|
| Informed, p99 | 5 s | **21.5 s** | **14.0 s** |
| Vendors informed, p99 | all within 60 s | 32 s | 19 s |
| Receipts open two minutes after the end | none after 30 s | **1.9%** | **13.3%** |
| An honest node's memory | 8 GiB | 3.8 GiB | 3.8 GiB |
| A line over 20 s: in; out | 1,000 Mbit/s | 241; 254 | 248; 226 |

**So the answer to the first question is still no.** `receipts_settle` was broken, with 5.7 million receipts open. No other promise was.

The jam is now at the end of the rush, when all payees come to read. The listen queue was full from about 320 s until our last sample, at 390 s, and its overflows rose to 39,000 a second.
A node then accepted 1,800 to 2,600 connections a second, but answered only 800 to 1,600 reads. At 356 s, over 5,200 of its 6,144 places held connections that were waiting for the device's bytes.
We infer that the kernel had dropped their first packets while the queue was full, and that their senders were backing off. The fourth run came out of this after a minute.
With one run of each, we cannot say whether the changes made the end worse, or chance did. The cure must spread the payees' return over as long as the nodes need, which is a minute at the least.

## The whole burst in one second

This was `all-at-once.json` with seed 8404, on the same machines and build, with no cap on the lines and no fault. The federation's nodes were still running beside these, and were being read by its check.

All 200,000 devices were refilled, half within 19.8 s, 99% within 48.8 s and the last after 73.3 s. **99% were informed after 79.2 s, and the target is 40.** A device made 5.6 connections.
`receipts_settle` was broken, since 177,515 of 100.5 million receipts were still open after two minutes. No other promise was. The node that we looked at was as busy as in the federation for the first 70 s, and half idle after 90.

We ran it again with seed 8408 at d92774d5, on the fifth run's nodes, with nothing else busy there. **No promise was broken, but 99% were informed only after 68.8 s.**
Half were refilled within 18.1 s, 99% within 41.7 s and the last after 65.6 s. The last receipt settled after 74 s, and a device made 5.2 connections.

## A process for each of 200,000 devices

We rehearsed with 2,000 processes on one machine of 8 cores, and no promise was broken. Each took five threads, three of the shard's files, and under 5 MiB of the machine's memory. Together they saved 10,000 spends a second.
So memory decides the number of machines, and one of 32 GiB holds a little over 4,000 processes with room to spare.

The first run was `reconnect.json` with seed 8406, at 03e5b377, on 50 such machines and the same seven nodes. Two nodes in different sites lost power from 243 to 304 s.
A machine used 23 GiB, and between one and two of its cores in the burst. Most had saved their two million spends in under six minutes, and the slowest took ten.

**Every device was refilled, but `receipts_settle` was broken.** About one payee in nine never came back, which was [bug 1821](bugs/1821-payees-of-a-silent-node-never-came-back.md). Only a node that falls silent brings it on, and a killed process does not.

The second run had the fix (d92774d5), the same seed and the same faults, on 46 machines. Five of its nodes shared their machines with the federation's, which were being read by that run's check.

| | Target | First | Second |
|---|---|---|---|
| Spends confirmed, of 100,488,889 | all | all but 674 of lost devices | all |
| The wait: p99; most | 600 ms | 484; 2,011 ms | 510; 1,698 ms |
| Informed, p99 | 1 s | 656 ms | 672 ms |
| The last receipt | 30 s | **7.6% open after two minutes** | 27.8 s |
| Connections | | 3.05 | 2.63 |
| A node's memory | | 1.9 GiB | 1.7 GiB |
| A device's own memory: median at the end; median peak; most | 4 MiB | **5.0**; 5.7; 30.6 MiB | **5.0**; 5.7; 30.2 MiB |

We paused the second run's check for two minutes, to leave the nodes free for another run. Its reads of five nodes then timed out, so it named `same_history`, and no other promise.
We checked the same record again with no pause, and **no promise was broken. So the answer to the second question is yes,** on 46 machines. A run on 1,000 has still not been made.
