# A waiting device gets a second opinion

## The problem

SECURITY.md says that members who fill the lobby, or a node that lies to those in it, delay news of receipts by up to 110 s. [Notices](notices.md) had made that untrue, since they prove that others wait, and say nothing of one account.
At d2daf9ed a liar could hide a settled receipt for fifteen minutes of a rush. [Reading every two or three minutes](the-last-receipt.md) cut that to three, unless the nodes were busy. We then changed the promise to fit, which was wrong.

Two more things had become worse for members in [our work on storms](storms.md). A payee that lost its signal could be six minutes late, and a routine sync took 1.3 s to pass a silent node.

## Who checks the node's word

These are for a payee with two receipts and a seat, on a simulated clock. The connections are by arithmetic.

| Design | One liar | Two in a row | In a rush of ten minutes | Visits in an hour |
|---|---|---|---|---|
| Notices alone (d2daf9ed) | 15 min | 15 min | 1 read, 1 connection | 4 |
| A read after 125 s, unless the nodes are busy (c305d166) | 3 or 15 min | the same | 4 reads, 1 connection | 24 |
| A read within 102 s, unless they are laden (e5cd787b) | 110 s | 110 s | about 7 reads, 1 connection | 40 |
| Another node within 102 s (44d99fe5) | 110 s | 170 s in the test, and 204 at worst | 1 read, 7 connections | 4 |
| **Another node within 51 s, or 102 while the nodes are full** | 110 s | 110 s, or about 210 while they are full | 1 read, 14 connections | 4 |

A call at another node costs the committee about as much as a small read, and the device does not open its storage. For a device with no seat it costs nothing, since each of its calls is a new connection anyway.
So a small payee moves. On a thin link that is some 5 KB each minute of a rush, where reads would take under 1.

A payee with over 100 receipts reads instead, within 102 s. That keeps its connection, and leaves fewer receipts for the rush's end. It moves only while f+1 nodes sign that they are laden.

**What is still beyond 110 s:** two liars in a row while the lobbies are also full. Closing that would double the handshakes of a federation's crowd. It was [closed later](bugs/2005-two-liars-delay-news-while-lobbies-are-full.md).

## Members who fill the lobby

A turn that nobody used was held for 4 s, so 32,768 idle guests could stop the line for over five minutes, and a device whose call ran out went to its back. No test had tried that.
A node now counts as **idle** if no refill or look-up has had to wait for 4 s. It then lets a device read whose call runs out, or that finds no seat. If members also keep its look-ups slow, small payees wait as in any overload.

The seated line had been made to shrink for each device with no seat that was told to read. It now shrinks only for those whose reads are under way. In the model of the burst's end, still none come in vain.

## Lost signal

A payee searched for a node with the hedged call that syncs use, which dialled three nodes in 20 s. To make up for that it rested for up to six minutes.
It now calls one node at a time. After f+1 have not answered it rests before each, for up to as long as that has lasted, and 90 s at most. The search and its two special cases have gone.
It is back within 100 s of finding signal, and one rest more for each silent node that it then picks.

**The rewrite had a bad fault,** bug 1821: a payee whose term had long run out gave each new node no time at all. Our simulated nodes answered in no time, so no test saw it.
It first showed as 225 unsettled receipts in one of three runs of the federation at a tenth. We wrongly blamed the rests, which were then always 50 to 90 s, and 500 random stories on a simulated clock found nothing. A power cut on real machines did.
With the fix, a round trip for each call, and two silent nodes, 120 stories all settled within 50 s of the rush's end. In 120 more, calls also took up to 14 s or failed until 25 s after it. Four of those took over two minutes, and the worst 177 s.

Looking for it turned up two faults in a sync's own rests. A call that a node had accepted and that timed out counted as being turned away, so a stall of 40 s cost 128, and now costs 48. And a copy that failed during a rest earned a second rest at once.

## Silent nodes

Until a node has shaken hands, a long queue looks just like silence, so no notice can help. But a crowd is made of devices that return from an outage.
A device whose last exchange succeeded within three minutes, with no rush, passes two silent nodes in 0.25 s again. Any other routine sync still takes 1.3 s for one. That includes a wallet's first sync, and one that is out of view.

We also tried 0.25 s for every sync until a node has turned it away (5ec07fe7). These are alternating runs of the federation at a tenth, with a dead node and a slow liar, on 32 cores. The host was busy in the first pair.

| | Connections | Informed, p99 |
|---|---|---|
| Slowly, if it may be one of a crowd (3512f3a2) | 3.66, 1.88, 1.87 | 30.5, 7.1, 8.0 s |
| Always quickly | 3.71, 2.81, 2.80 | 14.5, 7.3, 9.0 s |

Neither that nor the model of slow nodes (552 served, against 554) brought the storm back. But at full size the nodes run out of handshakes first, and this takes half as many again, so we kept the slower rule there.

## Vendors

A liar could keep a large first read in line for as long as others were truly busy. A device with over 1,000 receipts now moves on after 3 s, f times.
We thought that simply reading after 3 s would do as well, with no handshake, and it did not. We infer that the liar then held up the read. These are the slowest vendors of the federation at a tenth, whose target is 15 s. A star marks a busy host.

| | The slowest vendor |
|---|---|
| It stays in line (f007607c, other seeds) | 7.8, 23.0, 6.4 s |
| It moves on (3512f3a2; 5ec07fe7) | 28.1\*, 8.2, 6.9 s; 9.3\*, 23.1, 5.4 s |
| It reads there (7092fc64) | 17.2, 15.0, 25.2\* s |

So we put moving back, and did not time it again. It has not been shown to beat staying: one quiet run in four still took 23 s, and we do not know why.
