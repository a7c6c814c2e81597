# Room for returns

## The problem

[One visit](one-visit.md) was tuned on runs with no faults, and on a tenth of the federation. Three runs of a6f840cf then showed the same fault.

| Run | What happened |
|---|---|
| The whole burst, with one node dead and one slow liar; seed 5200404, on a busy host | The wait was 2.4 s at p99. Devices settled in 73 s at the median and 371 s at p99, and came back 1.22 million times, with 12.7 connections each. With no faults those were 0.65 s, 0.67 s, 173 s, 337,000 and 2.8. |
| [The whole federation](the-whole-federation.md) | Devices came back 4.57 million times, and handed in 256,000 receipts. Two promises were broken. |
| Three times what seven nodes on one core could serve, twice | Refills fell from 130 or 160 a second to 75, while reads rose. The same two promises were broken. |

The room closed whenever commands were slow, and it took putting a device off to be free. But a return costs a handshake and a signed read, which in the burst is 5 ms of the nodes' and the lab's time.
With N devices put off for 48 s at most, N/48 come back each second, which for the federation is over twice the first wave. They kept commands slow, so the room stayed shut, nobody settled, and all came back.

We had tried doubling the nodes' time away, from 16 to 32 s. In one run of the whole burst on a very busy host that gave a wait of 714 ms, a p99 of 195 s and 2.59 connections, which was no cure.

## What changed

**Returns earn room.** Each device that is put off, beyond the number that have just been refilled, adds 12 KiB to a credit that hand-ins may spend beyond the window. That is about the return's own cost, so the nodes waste at most about half of their time, and the returns end.
Counting against refills needs no mark on a returning device, and lets a wave of refills go first. A device with up to three open receipts is never put off, since its return would cost more than they do.

**The delay is the least of the last eight blocks.** A queue slows every block, and a dead proposer or a liar only some. The old rule compared each block with a usual delay that followed the quickest, and could fall by 20% a block but rise by only 5%. So noise alone shut the window.
The usual delay was itself unsteady: it began at 116, 147 and 163 ms in three runs of one load. The aim is now never under 230 ms.

**The time away follows the device's own pace.** If a fifth of its receipts have settled in the 10 s of a shortage, the rest should take about 40 s. That replaces twice the shortage, up to 16 s.

**A large block proves a crowd.** A device stayed away for 8 s at first, so that a liar could not hold it for long, and the first wave's payees came back into that wave. The length of its confirmation's Merkle path shows how many commands changed the ledger in its block, and 2f+1 nodes have signed that.
It now adds 0.1 s for each. The bound of 48 s for each liar stands, and a new one of 85 s from the first visit keeps two liars within 110 s.
We first added time for each open receipt too. That would have kept a busy till from news of a cheat for longer than a test allows, and the block alone is enough.

**A device that full queues have dropped tries the other nodes sooner.** Its gaps doubled from 20 s, while its kernel also repeated each call ever more rarely. In the model of [bug 1500](bugs/1500-a-crowd-kept-its-own-overload-going.md), whose ideal is 100 s:

| The gaps after the third node | Crowds whose last payee took over 120 s | The worst |
|---|---|---|
| 20 to 40 s, doubling | 8 of 40 | 131 s |
| 20 to 40 s | 1 of 40 | 132 s |
| **25 to 30 s twice, and then 5 to 10 s** | 0 of 60 | 101 s |

## What each change gains

These are single runs of a fifth of the burst at its true rate, on an idle machine with seed 5300202. Times away were cut to a quarter, so that returns weigh about as much as in the whole. [The switches](room-for-returns-switches.patch) were on a6f840cf, with no credit.

| | Wait, p99, ms | Settled, p99, s | Returns | Connections | A node's CPU; the lab's, s |
|---|---|---|---|---|---|
| One dead and one slow liar | 1,056 | 52 | 60,000 | 3.76 | 160; 728 |
| With the least of eight blocks | 1,017 | 35 | 28,700 | 2.47 | 141; 599 |
| And the device's own pace | 1,021 | 34 | 21,000 | 2.16 | 139; 574 |
| No faults | 538 | 33 | 44,400 | 2.14 | 127; 618 |
| With the pace alone, on a busy host | 794 | 40 | 43,700 | 2.17 | 136; 664 |
| With both, allowing 50 ms | 627 | 30 | 25,300 | 1.67 | 124; 576 |

The trace showed that commands took about 210 ms with a window of 50 KiB, and 245 ms with one of 900. So the delay is mostly the machine's, and a window that follows it closely only swings.
The credit and the large block were not measured by themselves. [The federation's second run](the-whole-federation.md) is the first with them.

## The least aim

These are single runs of a fifth of the burst, with the credit, the true times away, cheaper reads and a cheaper lab. The shortage lasts five times as long in the whole burst.

| Commands may take | Wait; informed, p99, ms | Settled, p99, s | Connections | A node's CPU, s |
|---|---|---|---|---|
| 200 ms | 505; 635 | 39 | 1.33 | 116 |
| 240 ms | 621; 787 | 17 | 1.21 | 114 |

The targets of 600 ms and 90 s lie between them, so we chose 230 ms. With 200 ms, three tenths of the burst with the two faults gave a wait of 1,003 ms, a p99 of 65 s and 2.08 connections.

## More patience gained nothing

In a crowd a device shakes hands with about one node more than it needs, so we guessed that patience would save a tenth of a node's time. These are single runs of a tenth of the federation at its true rate, with the two faults and seed 5300303, by [these switches](room-for-returns-patience.patch).

| A copy waits longer by; the next queue after; a node aims at | Wait; informed, p99, s | Connections | A node's CPU, s | The host's wait, s |
|---|---|---|---|---|
| 0; 1 s; 0.8 s, at f44bacfd | 8.3; 12.1 | 3.42 | 97 | 15 |
| The same, with the switches | 14.5; 23.3 | 3.97 | 104 | 129 |
| 0.8 s; 1 s; 0.8 s | 8.8; 14.4 | 3.00 | 96 | 15 |
| 0.8 s; 2.5 s; 0.8 s | 9.0; 16.4 | 2.44 | 95 | 37 |
| 2 s; 4 s; 1.6 s | 12.5; 21.7 | 2.60 | 101 | 58 |

A whole connection fewer saved 2% of the CPU, since most of the extra ones are hung up on before their handshakes. Patience would also give a slow liar more time, so none of it landed.

## Letting refills go first at the door

In [the federation's third run](the-whole-federation.md) the jam ended, but refills fell to 900 a second while returns filled the listen queues. The kernel cannot tell the two apart, and a node knows only after the handshake.

| Option | |
|---|---|
| A longer time away | Not built. It would break the bound of 48 s for each liar, and only moves the returns into the next wave. |
| A quick refusal at the node | Not built. The handshake has been paid for, and the device would then try two more nodes. |
| Pacing the door by the reads that wait | Not built. Refills would still queue behind returns, and members with slow queries could close the door. |
| **A returning device hangs up unless it is let in within about a second** | Chosen. Refills stay in the queue, and a caller who has gone costs no handshake. |

It does so only after a refill in a block of 250 commands or more, and only for three minutes. It costs [bug 3811](bugs/3811-giving-way-outlasts-the-bound-on-liars.md): in such a crowd, a payee that one liar has put off can wait 216 s.
We kept it all the same, since without it refills waited as long. We have not checked that a browser really leaves the queue when its call is aborted.

The same build gives quick look-ups three turns for each core. Their turns had stood idle while a block was applied, and while the scheduler passed them on. [The review](review-of-the-last-changes.md) found that look-ups of 2 ms can now fill every core, which was not tried on a real node.
The fourth run has both changes, and much less stolen time, so we cannot say what each gained.

## Overload

`bench/overload.py bin --best 1900` gives each node one core, and sends 5,700 devices a second for two minutes. Shorter trials at f44bacfd had finished 1,410 and 1,909 a second. These are single runs on an idle machine.

| | Refills finished, of the best rate | The longest wait | The wait at 400 s, p99 | The last receipt | Promises |
|---|---|---|---|---|---|
| 94b5dcb3 | 84% | unfinished | 62 s | open after 120 s | two broken |
| 0c10d6da, in which returns give way | 102% | 508 s | 8.2 s | 108 s | all kept |

So the rate holds, but the nodes do not recover at once: the payees who gave way then come back. The lab had no room for over 900,000 actions in each run, so real devices would have made a larger crowd. The best rate may also be higher in these builds than the one that we measured.

## What it costs on one machine

A tenth of the federation fills one machine, half of it with the lab. There the extra hand-ins come straight out of refills. These are single runs with the two faults.

| | Wait; informed, p99, s | In one visit | Last receipt, s | A node's CPU, s | The host's wait, s |
|---|---|---|---|---|---|
| 5882af4f, three runs with seed 5200303 | 7.6 to 8.7; 8.8 to 11.1 | | 39 to 50 | 104 to 115 | 14 to 103 |
| f44bacfd, with seed 5300303 | 8.3; 12.1 | 47% | 30 | 97 | 15 |
| 94b5dcb3 | 10.4; 15.5 | 47% | 38 | 97 | 49 |
| 0c10d6da | 10.9; 17.4 | 50% | 38 | 97 | 78 |

From these single runs we concluded that this load was informed later than before, and blamed the devices with few receipts, which are no longer put off. **That was a wrong guess: the rows follow the host's wait.**
Three alternating runs with seed 5300404, each build under its own lab, show no such loss. e6c21ae5 is release 3.0.0 with the new measure, and it had the busier host.

| | e6c21ae5 | 70fa703a |
|---|---|---|
| The wait, p99, s | 10.0, 6.7, 7.4 | 7.2, 7.7, 7.9 |
| Informed, p99, s | 18.1, 8.9, 10.1 | 8.6, 9.5, 9.7 |
| Settled, p99, s | 75, 75, 74 | 44, 43, 45 |
| The last receipt, s | 51, 51, 51 | 34, 34, 37 |
| Connections | 3.20, 2.76, 2.94 | 3.25, 3.27, 3.34 |
| A node's CPU, s | 120, 116, 122 | 91, 90, 90 |
| The host's wait, s | 26, 16, 120 | 7, 6, 6 |

The whole burst with the two faults, at 70fa703a with seed 5200404, had a wait of 400 ms at the median and 1,096 at p99, and was informed in 1,247 ms. It settled in 0.73 s at the median and 116 s at p99, and its last receipt took 0.6 s.
82% settled in one visit, with 2.08 connections each and 92,000 returns in all. A node used 724 s of CPU and 1.5 GiB, and no promise was broken.
Three tenths of the burst with the two faults, at 0c10d6da, had a wait of 1,006 ms, settled in 0.72 s at the median and 39 s at p99, and made 1.66 connections.

## A lead

In the federation's fourth run, nodes refused about one early question for each device as `stale_height`. By reading, that is the lab's doing. It stops payers' clocks during the set-up, which takes five minutes at that size, so their estimates of the ledger's time run ahead afterwards. Each such device then pays for one more round trip.
