# The check before paying fails closed

**The problem.** A device asked the committee whether a request was paid, and paid if no answer came within 700 ms. One bad node was enough to use that time up, so [a device with signal paid twice](bugs/4160-the-check-before-paying-fails-open.md). But a device with no signal must pay at once, and it cannot wait long to find out which it is.

**What we built.** We split the one question in two. The first is whether the device has signal, and f bad nodes cannot change its answer. The device asks every node for its status, and has signal if more than f answer. The second is whether the request is paid, and that may take longer. With signal, only a yes will do.

| Question | Choice | What lost |
|---|---|---|
| What signal is | More than f nodes answer within 6 s, after a first sign of one within 0.7 s. | One node's answer would let a liar put a question before every payment of a device that reaches nobody else. An open connection shows nothing, since it outlives its signal. Waiting for 2f+1 would fail open whenever the third node is slow. |
| The read that was too short | It goes to f+1 nodes at once, at a counter. | Scaling the time before a second node is asked still gives a bad node some of it. Links and `serve` keep to one node at first, since they have 3 s or more, and a burst of theirs would use up each node's allowance for the account three times as fast. |
| How far to read | To a certified block beyond which 2f+1 nodes have applied nothing. | The device used to wait for the highest block that any node claimed, and to give up on that after 700 ms. So a liar cost each payment 700 ms, and a slow certificate made the read too old. The new rule has no timer. |
| A committee in reach with no quorum | The payment fails after about 7 s, and the member may say to pay anyway. | Paying unasked cannot be told from a committee that is only slow. |
| How long to wait for each answer | 6 s, as for credit. | We began with 3 s, with which the figures below were taken. No payment came near that, but a shorter wait only asks the member sooner when the committee is slow. |
| A refused pledge | The device tries again while the budget comes back, and then fails. | It used to pay, since its grant was good. |
| An account's only device | It too needs the read. | Its last view of the account may be from before another device was added. |

**Cost.** These are seconds for `pay` of a request from the command line, on an account with two devices. Seven nodes shared three cores of a very busy machine. Each cell has the median and the slowest of 20 payments, for two runs of each build in turn. "Twice" counts the requests that a second device then paid again.

| Fault | Before | Twice | After | Twice |
|---|---|---|---|---|
| none | 0.11, 0.18; 0.11, 0.17 | 0 | 0.09, 0.11; 0.08, 0.11 | 0 |
| two nodes paused | 0.16, 0.52; 0.16, 0.48 | 0 | 0.11, 0.17; 0.07, 0.42 | 0 |
| two nodes dead | 0.09, 0.13; 0.11, 0.15 | 0 | 0.11, 0.19; 0.09, 0.12 | 0 |
| two liars | 0.74, 1.46; 0.12, 0.74 | 22 of 40 | 0.14, 0.31; 0.11, 0.15 | 0 of 40 |

No member was asked in any of those runs. In the wallet, in Chromium, the median of 15 payments went from 0.18 to 0.19 s with no fault, and from 0.23 to 0.17 s with two nodes dead, in one run of each build. All of this was on loopback. A real line adds the same round trips as before, and two more copies of each read.

**What is left.** A device that hears nothing for 0.7 s has no signal, as far as it can tell. That includes a line whose round trip is over about 350 ms, and nodes so crowded that they shake no hands. Links wait 6 s. Ledgers under version 3 of the rules have no pledges, so two devices there can still pay in the same moment.

The designs that lost were judged by reasoning. None was built.

## No signal is a finding

We had made signal the thing to prove, so every other way for a check to end still paid. A tester found three: [an interrupt, a pause](bugs/4440-ctrl-c-during-the-check-pays.md) and [dead connections](bugs/4441-dead-connections-taken-for-no-signal.md). Now `Client.Check` reports no signal only if it has listened to its end, with the program running, on new connections. Both that finding and a yes [last a minute](bugs/4444-a-paused-pay-outlives-its-pledge.md).

| Question | Choice | What lost, by reasoning |
|---|---|---|
| A pause | The check is made again. | Counting only the time for which the program runs is not enough. Nodes hang up on a paused caller, and that looks like no network. |
| Open connections | New ones are tried beside them, after a quarter of the wait. | Always connecting afresh costs each payment of `serve` five handshakes. Starting again leaves a slow line too little time, and so fails open. |
| An old yes | It lapses by the clock. | Comparing request numbers works only under version 5 of the rules, and only with a pledge. |

After a router had forgotten its connections, `serve` had its answer in about a second. The wallet cannot choose its connections, so a browser that keeps dead ones has no signal, as far as the wallet can tell.
