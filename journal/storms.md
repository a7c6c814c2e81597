# Storms of connections

## The problem

The whole federation, on seven nodes of eight cores, collapsed in its first wave at d2daf9ed, and never recovered. Consensus was idle. One node accepted 2.5 million connections for 100,000 syncs, and a device made 23.
At a tenth of the size, on one machine, a device made 3.85, and handshakes were a third of all the work.

Every rule for getting past a bad node also fired when all nodes were merely slow, and each made them slower.

| What happened | What happens now |
|---|---|
| A device joined f more queues after 450 ms. | A routine sync joins one more after about a second, another two seconds later, and then one at gaps that grow from 20 s. |
| It sent copies to f nodes after 350 ms, though a full node aims to answer in 800. | A **laden** node shows the notices of f+1 in reply to the wallet's empty call. The device then waits 800 ms longer, and sends one copy at a time. |
| A node that hung up was replaced at once, seven times every three seconds. | After f+1 have hung up, a routine sync rests before each call, from 4 s up to 80. |
| A full door closed first the device that it had just answered, since only that one had no time in hand. The node took 280 syncs a second, and 15 reads. | After each of its first three answers, a device that has proved a key has two seconds more. |
| Payees with no seat called every 20 s early in a rush. | Notices say when nodes are **full**, and the term is then 70 s. |

A dead node and a full one both fail, and a browser does not say how. But the first refuses after one round trip, and the second hangs up after two or more.

`TestThreeTimesAsManySyncsAsNodesCanServeAreServedAtNearlyTheirFullRate` models slow nodes, and counts the syncs that are served in the time that would do for all 700.

| | Served | Connections |
|---|---|---|
| The old rules, which a sync that a member waits for still has | 40 | 85,885 |
| Slower joining, and longer rests between laps. We had expected that to be enough. | 66 | 33,913 |
| A rest of 4 to 32 s before each call | 514 | 3,914 |
| Up to 80 s, and one call at a time | 554 | 2,943 |

## The second collapse

With the first table's changes and rests of up to 32 s, the whole federation went on for 190 s, and then fell to 500 syncs a second.

- **The door gave seats that it could not keep.** It counted free seats as if few places were in use. In a crowd it seated everybody, and hung up on each when the next caller came. Those devices called again at once,
  3,000 times a second at each node, and never heard that it was full. It now counts the descriptors that are really left.
- **A payee whose calls failed went on to read, and then to sync.** Each device with signal dialled every 7 s. A payee that gets through to no more than f nodes now stays away for about as long as that has lasted, from 40 s up to six minutes.
  If all seven refuse it at once, it reads as before, since they may have moved.

We did not lengthen the door's grace when evictions bring no answers. Strangers who stall would bring that about, and would then keep their places for longer.

With 20,000 descriptors, some 125,000 payees at each node have no seat by the end. They make 2,000 handshakes a second there, by arithmetic. A longer term would let a liar keep receipts unsettled for over two minutes.

## What a second reader found

- One node that shook hands slowly and then said nothing used up a payee's whole search for another, and so passed for a jam. Receipts settled five minutes late. The payee now shuns it, and searches once more at once.
- The wallet's button waited behind a sync that was resting. Anything that queues behind a sync now ends its rests.
- Each of the wallet's syncs began its rests afresh, so it dialled 42 times in a jam of ten minutes, and the lab's device 18 at most. The wallet now keeps its count, and dials fewer than 22 times.

## The third run, and what to build next

At 05f65c24 **the whole federation still failed.** It served 2,300 to 6,000 syncs a second for 215 s, and then 650 to 1,200. A node answered 2,000 to 2,900 calls to wait each second throughout, beside 500 to 1,000 syncs.
**That build lacked the door's two fixes of seats** (6c27f37a and f2801828). 19c742c1 had undone them by accident, and we noticed only when their test failed in CI. So they are untried at full size, and the last row below may be theirs to cure.
The design accounts for those calls, by arithmetic:

| Calls to wait, each second at one node | | A handshake? |
|---|---|---|
| One after each sync or read, and one more before a large read | 800 to 1,200 | no |
| 17,000 who sit, every 20 to 50 s | 350 to 850 | no |
| Those with no seat: at first as fast as the lobby lets them, and later every 63 s | 670, rising to 2,000 | yes |
| Those whose seats were taken back as the places in use rose. The lobby counted up to 45,000 guests for 17,000 seats. | up to 560 | yes |

So waiting takes two or three handshakes for each one that a sync takes, and that grows with the crowd. In the jam, handshakes were still a third of a node's time, and few led to a request.
We have not shown why they stalled. The network was virtual, and was flooded with small packets.

A payee that must keep asking costs in proportion to the crowd, times the length of the rush. We would build these next, in this order.

1. **Give the advice with the read.** A node with no seat says so in its reply, with notices and the time to come back. That saves the first row.
2. **Never take a seat back.** Keep descriptors for all 6,144 places once a crowd has needed them. That saves the last row.
3. **Let f+1 nodes sign how long to stay away,** in place of the flag `full`, and let that be minutes while they are laden and forecast a long rush. This bounds the third row. Receipts would then settle later than two minutes if the rush ended early, so it needs that aim to be restated for a crowd of this size.
4. **Serve notices from somewhere that is not a node,** such as the wallet's site. They prove themselves, and a cache can give them to millions. A payee would then call a node only to read, and need no seat.

## The lab's part

A process of devices that was short of processors began every sync on time, and so made all of them slow. Its devices took that for slow nodes, and called others. It now finishes those under way first, and the wait still counts from when a sync was due.
A machine also gives signal to no more devices than it has ports.

These are three alternating runs of the federation at a tenth, with one node dead and a slow liar. Both builds had the first table's changes but for the rests, and both had [the lab's own TLS](the-last-receipt.md), which was later taken out.
The host kept the first build waiting far more than the second (122 to 270 s against 10 to 33), so this overstates the gain.

| | Informed, p99 | Connections |
|---|---|---|
| Without that pacing, and with a relay of 32 threads | 29.1, 9.6, 25.7 s | 3.36, 1.93, 3.34 |
| With it, and three threads | 8.6, 7.0, 15.5 s | 1.73, 1.71, 2.52 |

The lab tells each device how long its link takes to connect. A wallet that was opened with no signal had timed nothing, so it now keeps its last figure.

## The federation at a tenth, old against new

Three alternating runs on a 32-core machine, with seeds 4421 to 4423, one node dead and a slow liar. Each build had its own lab, and the new one also has cheaper look-ups. The host was busiest in the first pair. No promise was broken.

| | Target | d2daf9ed | f007607c |
|---|---|---|---|
| The wait, p99 | | 21.6, 9.8, 7.5 s | 7.0, 6.5, 6.5 s |
| Informed, p99 | 5 s | 28.0, 17.7, 11.4 s | **8.6, 8.7, 7.8 s** |
| The slowest vendor | 15 s | 14.2, 14.4, 8.9 s | 7.8, **23.0**, 6.4 s |
| The last receipt | 30 s | 39.5, 28.3, 26.5 s | 28.7, 29.3, 28.8 s |
| Connections | | 3.91, 4.00, 3.92 | 1.81, 1.81, 1.76 |
| A node's CPU; the lab's | | 118 to 120 s; 581 to 660 | 98 to 103 s; 467 to 500 |

The first wave still comes faster than the machine serves it. And a rural device that picks the liar needs 4 to 6.5 s with no queue at all, by arithmetic.
We think that the slow vendor was refilled by the liar, which can keep a large first read in line for as long as true notices say that nodes are busy. Moving to another node after one term would cure that, for a connection more. It is not built.

## The price, before [we took most of it back](a-second-opinion.md)

A routine sync takes about 1.3 s to get past a node that neither answers nor refuses, where it took 0.25, and 3.8 s to get past two. A sync that a member waits for is as quick as before.
After a long jam, a sync may come 80 s later than it could have, and a payee six minutes.

We weighed shaking hands at once, and letting syncs wait inside the node. The door's 6,144 places are five seconds of a wave, so that only moves the point at which the storm begins.

## With the door's fixes, the waves hold and the end does not

At c305d166 (seed 8405) every device was refilled, and the first wave was served at 8,100 to 8,900 syncs a second. So the collapse of refills had been the door's seats, and not the virtual network as we had guessed: an idle port answered in 2 to 10 ms throughout.
But 797,000 of 43 million receipts were still open after two minutes. A node accepts about 2,700 connections a second, and payees with no seat made 2,200 of them between the waves.

| What we saw | What happens now |
|---|---|
| Payees with no seat called every 63 s, and all payees read every two or three minutes. | While f+1 nodes sign that a rush has filled them, such a payee stays away for up to 93 s. Only busy payees read. |
| After the rush, the payees' own queue at the door made the node count as crowded. For a minute it shook hands with them only to send most away, for up to another minute. | 640 of them read at a time, crowded or not, and the rest are asked back within 35 s. |
| Each wave took back seats that had been filled since the last. | Once that happens, the door keeps those descriptors for two minutes. |
| A till with no seat, waiting only for its turn, called every few seconds. | 48 of them read beside the line. |

These were not timed one by one. Of the four designs above, we built the second, and the third only as far as the promise of 110 s allows.
The first saves no handshake, and calls to wait took 5% of a node's time where handshakes took 22%. The fourth is still the only one whose cost does not grow with the crowd.

Collecting garbage took 16% of a node's time. We let a middling heap gather twice as much (5cd8e541), and took that out unmeasured, since it could take a full ledger beyond the 4 GB that the manual promises.

**Rehearsals on our own machine all failed,** and we learnt little from them. They were the federation at 0.008 to 0.03, with a few hundred seats at each node, on six cores of which others left us two or three. The lab began its rounds 20 to 130 s late.
All four with the new code had bug 1821, which we took for that starvation. Side by side, the old code left 63,395 receipts open and the new 4,265. One run found [bug 1800](bugs/1800-a-crowd-took-all-of-a-nodes-descriptors.md).

## Those changes helped the waves, and made the end worse

At d92774d5 (seed 8407) the second wave was served at 6,900 to 8,300 syncs a second, against 6,100 to 7,600. Its listen queue overflowed about 1,000 times a second, against 27,000.
The p99 wait fell from 13.5 to 6.6 s, and informed from 21.5 to 14.0.
**But 13% of receipts were open after two minutes, against 1.9%.** Each is one run, and we do not know which change did that. From 315 s the queue stayed full. A node made 1,900 to 2,600 handshakes a second for only 800 to 1,570 reads, and 10,000 payees were still seated at 386 s.

We see three causes, by reading the counters, and have tested none.

- Look-ups took only 0.15 to 0.5 s by then, so few of the 640 turns were being used at any moment. The rest were held by devices that had been told to read, and were slow or had given up. Only reads under way should count.
- The payees' own queue still makes the node count as crowded, which stops the seated line, whose reads need no handshake.
- A payee gives a handshake 10 s, and then tries f more nodes at once. In a queue of that length this trebles the calls. Returns also come in swells, 93 s after each wave, and two of those met the rush's end.

Even with no waste, 700,000 payees need about 70 of the 120 s, by arithmetic. So the sure cure is to take waiting off the nodes' doors: the fourth design above, with each payee drawing its time to read from a span that f+1 nodes sign.
