# The burst's last receipt

## The problem

The whole burst at d2daf9ed (seed 830117) kept every promise, with a wait of 456 ms, informed after 694 ms, and 2.69 connections. But its last receipt came 90.3 s after the end, and the target is 30.
All 200,000 devices must read once more after the last payer, and the machine was full for all of those 90 s. A return cost 13 ms. The rush's flag falls after 4.3 s, so 30 s allows 4.

These are profiled ms for each return, in the first half minute. The three nodes' work is added together.

| | Nodes | The device, in the lab |
|---|---|---|
| The fates of 250 receipts | 1.1 | 1.4 |
| News, with names and encoding | 1.6 | about 0.2 |
| Handshakes and calls to wait, most of them in vain | 1.2 | 1.1 |
| Garbage | 0.75 | 0.5 |
| Signatures, system calls and the rest | 2.0 | 1.5 |

So no one thing was the cause. Only the last row has to fall in those 30 s.

## What we changed

| Change | What it takes out of the 30 s | Its price |
|---|---|---|
| A waiting device reads every two or three minutes, unless notices say that the nodes are busy. | Three quarters of the receipts | About 1,000 more reads a second in the burst's last minutes |
| A device with over 100 receipts reads its fates and balance first, and its news in a line of lower rank. | The news, and the sync after a hand-in | One more read, and a connection more for a device with no seat |
| The node forecasts the rush's end, and asks devices with no seat back 2 to 23 s after it. | Handshakes in vain | A wrong forecast keeps them away for up to 63 s, as before. |
| After the rush, 640 devices with no seat read at once at each node, beside the line. | The same | They overtake those who sat. |

The first also bounds what a liar can hide. A pause or a settled receipt now shows within about three minutes, and not fifteen. It is still fifteen while f+1 nodes sign that they are busy or laden.
We did not go back to 100 s, which would take 2,000 reads a second.

**The forecast** was each device's own. With 400 receipts its guess is 20 s out, so among 80,000 devices some were always a minute late, or else all had to come early and often.
Now each says how many of its payers have come, and the node takes the median of 255 accounts.

**The line for news gives no notices.** If it did, a liar could show them to devices that still wait for their fates, for the length of that line and a term more. That would be over two minutes.
A device therefore waits for its news on a timer, of up to three minutes.

## What was tried, or weighed

- **A TLS of the lab's own** (10fbfdde). It put the same bytes on the wire, but skipped the caller's sums. In profiles from a busy machine a handshake cost the lab about half as much; a benchmark of both ends, with an RSA certificate, fell from 4.34 to 4.06 ms.
  We took it out, because the lab then did less than a wallet's browser.
- **Closing the lab's devices between visits** cost 0.3 to 0.4 ms a visit, and no longer saved much memory. They now stay open, as a wallet that waits does.
- **The relay between nodes** took 1.5 cores, with 32 threads that woke each other. With three, and [the lab's pacing](storms.md), it took 33, 36 and 41 s of CPU in the federation, against 47, 52 and 65.
- **Telling the lobby of every paid account** took 4.7% of a node's time in the rush. It now looks only at accounts that somebody watches. That was not timed again.
- **Reading in the 4.3 s before the flag falls** would gain little. Nine devices in ten hold a receipt whose payer never comes, and nobody hands those in until then. Not built.
- **A seat that holds the query** saves a round trip, and none of the work. Not built.

## Rehearsals

Both had seats for 59% of the devices, on part of a very busy machine. No promise was broken.

| | Connections | The last receipt | The last return |
|---|---|---|---|
| 8,000 devices in 300 s, on 6 cores | 1.64 | 24.6 s | 57.8 s |
| 36,000 devices in 162 s, on 16 cores | 2.10 | 45.4 s | 76.1 s |

In the second, a return cost the nodes about 2.8 ms and the lab 2.2, and the line had cleared after 26 s. A tenth of those with no seat trickled in afterwards. We infer that the door had seated them and then taken the seats back,
and a device took that for a node's death, after which it waits for up to 23 s. The door now gives no such seat, and such a device asks again within 4 s. The changes were not timed one by one.

We also made up a workload: 3,200 devices in three waves, on links down to 48 kbit/s, with six very busy shops, 500 payers who never come, seats for about half, one node killed and a slow liar. These are single runs.

| | Informed, p99 | The last receipt | Handed in | Connections |
|---|---|---|---|---|
| d2daf9ed | 19.9 s | 40.8 s | 15,804 | 2.73 |
| 6c27f37a | 18.8 s | 34.9 s | 9,450 | **3.45** |

On `slow-links.json`, with 600 devices, the wait was 3,408 ms before and 3,414 after, and informed 4,451 and 4,491.

## The whole burst

Seed 830229 at 362940e9. **Every promise held, and two targets were missed.** We had forecast 32 to 38 s, and 2.55 connections.
That build lacked [the door's fixes of seats](storms.md#the-third-run-and-what-to-build-next), which the forecast counted on. We did not know that when we made the analysis below.

| | Target | d2daf9ed | 362940e9 |
|---|---|---|---|
| The wait; until informed | 600 ms; 1 s | 456; 694 ms | 421; 672 ms |
| The last receipt | 30 s | **90.3 s** | **56.1 s** |
| The last return, which now brings the news | | 90.3 s | 91.6 s |
| Connections | 3 | 2.69 | **3.16** |

A node answered 65,000 calls to wait after the end, where some 45,000 were needed. Devices with no seat came at 650 a second, and had only five eighths of the node's reads, since the line went on beside them.
Those that were refused came again five seconds later. Handshakes took 31% of the nodes' time and 36% of the lab's, so reads slowed, and more were refused. Look-ups took only 10%.
The rehearsals could not show it: they had a fifth as many such devices in the same 18 s, and the limit of 640 was not scaled down.

The line now shrinks to 32 while those with no seat are reading, since a device that sits waits at no cost. They are spread over 21 s, and any that are refused after the rush come back 4 ms apart.
`TestAtTheEndOfABurstFewWithNoSeatComeInVain` drives the real lobby with one node's share. Its middle row is about what the run did.

| A read takes, of the node's time | Calls in vain, before | After | The last read, from the flag's fall, before | After |
|---|---|---|---|---|
| 1 ms | 8,712 | 0 | 36 s | 33 s |
| 1.25 ms | 18,305 | 0 | 47 s | 40 s |
| 1.6 ms | 24,342 | 4,722 | 59 s | 52 s |

**That change has not been run at full size.** By arithmetic it brings connections to about 2.5, and the last receipt to between 35 and 45 s.
What then remains is mostly for want of descriptors: with the shipped unit's 65,536, every device has a seat, and none shakes hands again.

## The whole burst again

Seed 940117 at c305d166 had that change, and the door's. Connections fell to 2.56, but **the last receipt took 67.6 s.** One process's profiles show nearly all fates read by 35 s, a gap, and then some thousands of payees after 53 s.

A device that had its fates, and found no seat to wait for its news, was given the next of the slots that are 4 ms apart. It ignores that advice. But 11,700 such devices at each node put the next slot 47 s ahead, and a payee that was refused a read obeyed.
Only payees take slots now. The model of the burst's end had no calls for news, and so could not show it.

Three smaller changes went with that, and were not timed by themselves. Busy payees [read every 100 s](a-second-opinion.md), which leaves about 50 s of receipts for the end in place of 70, for some 350,000 more reads in the rush.
Those with no seat are asked back within 20 s of the forecast end, and not 23. A payee whose seat is taken back calls again within 4 or 12 s, and not 23.

Seed 940229 at 7092fc64 had them all. These are single runs, and every promise held in both. **The last receipt still misses its target.** We had forecast 29 to 34 s, and 2.3 connections.

| | Target | c305d166 | 7092fc64 |
|---|---|---|---|
| The wait; until informed | 600 ms; 1 s | 433; 676 ms | 429; 670 ms |
| The last receipt | 30 s | **67.6 s** | **35.7 s** |
| The last news | | 82.9 s | 84.8 s |
| Connections | 3 | 2.56 | 2.66 |
| Returns | | 710,000 | 958,000 |
| Node 0's CPU; the lab's | | 900; 4,339 s | 914; 4,571 s |

The machine was full from 8 s to 33, so what is left is work, and not a timer. Over two fifths of it is the lab's. The largest part there is the handshakes of the 82,000 devices that have no seat, which more descriptors would remove.
Those devices also come for their news on a timer of 50 s, so the machine stood idle for ten seconds before they did.
