# Thin lines: uploads and the transport

The sync was built for good lines. At 00f66016 a log went in segments of 1,500 entries, about 54 KB with references. A line of 56 kbit/s that
dropped every six seconds never carried one, so 500 payments got through and 1,500 never did. A large call that was merely slow was
sent to f more nodes, which then shared the line. Every call ended after 16 s, and every command after 30, however well its bytes were moving.
A wallet's routine sync took five round trips: TCP, TLS, an empty call, the sync and the read. [History](history-on-thin-lines.md) has its own page.

## The rules

1. **One estimate, the step** ([`line.go`](../client/line.go)). It is the bytes that the line carries in three handshakes, from 3 to 15 s. A handshake gives the first guess.
   It at most doubles after a call that was answered, and halves when one is cut. A slow answer never shrinks it, since the node may be the cause.
   A request that was planned for a better line comes back unsent, and is planned again. So a good line starts with full segments, and a device need remember nothing.
2. **A transfer of over 4 KiB has the line to itself** ([`call.go`](../client/call.go)). When it is overdue, the client shakes hands with one more node.
   If that handshake is slow too, the line is to blame, and the transfer gets more time. Otherwise that node gets a copy, or [a shorter step](#silent-lapses).
   An answer earns its time as it comes, and only if its size fits the question. It is alone for one step's time, or for 30 s if the line is seen to be busy.
3. **Timeouts count silence.** That holds for a call, for a command's `--timeout`, and at the node, where each byte earns 2 ms. A staller now loses its connection after one minute, and not five.
4. **The first request carries the question** ([`early.go`](../client/early.go)). The node streams the confirmation, and then the answer. The client plans its read as before, and
   uses the early answer only if it is to that very query and recent enough. So the shortcut cannot change what a device believes, and the ledger needs no new rule.
5. **A browser that knows its line sends no empty call,** unless it may be one of a crowd and its round trips are short.

These rules replaced few timers. The client has grown by them, and only the two copies of the browser's transport became one.

## Measurements

`make bench BENCH=lines` runs [`bench/lines.py`](../bench/lines.py). These runs shared a 32-core machine whose load average was from 130 to 200, which lengthened the slowest syncs.
The old and new builds ran in turn. The new one also has the changes to history. No sync was cut off, and no promise was broken.

| 400 wallets, with about 25 payments and 25 receipts each. Informed at p99, in seconds | Target | 00f66016 | Now | Without rule 4 | Without rule 5 |
|---|---|---|---|---|---|
| 3G, with a dead node and a slow liar | 3 | 3.75, 3.73, 3.86 | 2.86, 2.81, **3.08** | 3.09 | 3.44 |
| 3G, with a dead node and one that answers junk | 3 | 3.77, 3.61, 3.78 | 2.88, 2.69, **3.39** | 2.85 | 3.35 |
| 2G | 15 | 17.1, 17.0, 16.8 | 11.5, 12.5, 11.8 | 13.5 | 13.8 |
| kB for a sync on 2G | 20 | 17.2 | 10.5 | 11.0 | 11.2 |

The third runs, which missed, were made when the machine was busiest. The margin on 3G is small in any case, since a device that meets both bad nodes needs 2.9 s.
After the last changes, single runs gave 2.75 s with the slow liar and 12.7 s on 2G, and the cut line took 98 s and 346 kB.
At a lighter load, the median on 3G fell from 1.84 to 1.20 s.

| The command line, one run each | 00f66016 | Now | The rule |
|---|---|---|---|
| 10,000 payments at 56 kbit/s, cut every 6 s | none got through | 96 s, and 419 kB | 1 |
| 10,000 payments on 2G, without losses | none, when the command timed out | 152 s and 293 kB, which is 1.36 times what the bytes need | 1 and 3 |
| 3,000 payments at 200 kbit/s, with no delay | 144 kB | 86 kB | 2 |
| A sync of 50 payments on 3G; on 2G | 1.51; 8.4 s | 1.07; 6.9 s | 4 |
| 10,000 lines of history at 56 kbit/s, cut every 6 s | not run | 32 s | |

`busy-shop.json` gave a till's refill in **4.4 s** at p99, against a target of 3, with 1.2 MB down. That was one run, at a load of 170.

The burst could not be run at its true rate. With `reconnect.json --scale 0.005 --time-scale 0.04`, three runs of each gave a p99 wait of 3.34, 0.85 and 0.62 s before, and 0.80, 0.62 and 0.56 s now.
A node took 4.9, 6.2 and 6.7 s of CPU before, and 6.2, 6.2 and 7.2 s now, which that machine could not tell apart. In a rush a node passes the question over, so a device sends up to a kilobyte in vain.

### The burst, on an idle machine

`reconnect.json` at a tenth of its size and its true rate, with nodes 30 ms apart and seed 4100533, on 32 cores. The builds took turns, three runs each. No promise was broken.

| | e6c21ae5, which is 00f66016 with the new measure | 4cf813a1 |
|---|---|---|
| The wait at p99, in ms | 423, 392, 397 | 399, 396, 393 |
| Informed at p99, in ms | 666, 657, 663 | 665, 661, 657 |
| Settled, the median and p99, in s | about 36.8 and 65.5 | the same |
| The last receipt, in s | 27.7, 24.0, 23.0 | 25.8, 25.1, 25.5 |
| A node's CPU, in s | 64.2, 57.1, 59.5 | 61.1, 60.8, 57.2 |
| kB down | 21.5 | 16.2 |

So these changes and version 4 cost the burst nothing that shows, and gain it no time.

### Two tests that failed on a crowded machine

`.ci/run` on 4cf813a1 failed two long tests, at a load of about 140 on 32 cores.

- A wallet took 28 pages of history where the test allowed 27. A page is now as long as the line allows, so their number does not show whether one was fetched twice. The test now demands that each begins further on than the last, within as many lines as before. Four copies on two cores took 29 to 33 pages, and no line twice.
- In `lie-yes` no node rejected a forged command. The liars had made only five proposals, with 170 forgeries. Three more runs each of this build and 00f66016, side by side, all had over 1,000 forged and 3,000 rejected. We take it for starvation, which is not proven. The test is unchanged.

## Silent lapses

Bugs [3320](bugs/3320-history-that-is-not-deflated.md), [3321](bugs/3321-a-slow-line-is-called-busy.md) and [3322](bugs/3322-a-silent-lapse-blames-the-committee.md) showed that the rules knew a cut only when it reset the connection.
We simulated 18 lines from 10 to 10,000 kbit/s: 7 steady, 4 with resets and 7 with silent lapses, as in [`lapse_test.go`](../client/lapse_test.go). Each carried 1,500 payments up, and their history down, both plain and deflated.
A line that drops was begun at seven moments of its spell. That makes 252 commands, each with the usual 30 s of patience. The runs vary a little, and these are the last.

| | cc0e9aaa | Now |
|---|---|---|
| Commands that timed out | 59 | 2 |
| Of those, how many blamed the committee | 42 | 0 |
| Commands that said at some time that nodes were not answering | 106 | 5 |
| Plain history at 20 kbit/s | timed out | 155 s, where its bytes need 146 |
| Deflated history at 56 kbit/s, reset every 2.5 s | 79 to 103 s | 44 to 49 s |
| Payments on that line | 122 to 150 s | 83 to 100 s |
| Payments at 200 kbit/s with 4 s of signal in 10, if they met a lapse | 21 to 80 s, and two of five timed out | 28 to 91 s |
| Plain history at 10 Mbit/s, with round trips of 500 ms | 3 s | **5 s** |

The last row is the price of giving up a first page that the line could have carried.

Each change was also taken out by itself, before the last one was made. Five or six commands then timed out with all the others in place. Differences of under 5% in the total time are noise.

| The change | Without it |
|---|---|
| A page that is announced at far more than a step is asked for again with fewer lines. | 30 commands timed out. |
| An answer that has begun and is overdue halves the step at once, and is replaced and not copied. | 21 said that nodes were not answering, and not 5. |
| So does an upload, if one gauge was far slower than the next. | 4% more time, and a command in the test of lapses timed out. |
| While the line drops, a handshake does not start the estimate afresh. | 7 to 9% more time. |
| A node that answers is no longer shunned for a call that the line lost. | 17% more time, since each page opened a connection. |
| While the line drops, a quiet call ends after 3 s and two handshakes, and not 16 s. | 2 to 6% more time, and the test of lapses failed one run in four. |
| An answer that times out half way counts as a cut. | No more time, but the test of lapses failed four runs in four. |
| Bytes that are coming count as progress for two minutes, even if they are slower than the line. | A slow answer from the only node in reach timed out. |
| Only a question's first seven calls count as progress. | An answer that no spell can carry was not given up in five minutes. |
| A device that was let in during the last 15 s joins a fourth queue after 5 s, and not 20. | Five commands timed out, and not two. |

The second, third, sixth and last do not apply to a sync that may be one of a crowd.

We tried two more, and took them out. Halving an upload at its first copy whenever the line had lately dropped gained nothing.
Trying nodes one at a time on such a line sped the payments with resets every 2.5 s, to 63 to 71 s, but took 7% longer over silent lapses.

Through real relays on a crowded machine, 10,000 payments crossed the cut line in 88 s, and their history in 31 s. On 3G with a slow liar, p99 was 2.75 s. On 2G with a dead node and one that answers junk, it was **18.1 s**. These are single runs.

## What we did not choose

None of these was built, so they have no numbers.

| Option | Why not |
|---|---|
| The node reports how much of an upload it has | It is the only true sign that an upload is moving. But a browser reads no response until it has sent the request, proxies buffer requests, and older nodes say nothing. A second handshake works everywhere. |
| Resume an upload at a byte | A node would keep parts of requests for strangers, and the device would be tied to that node. A shorter segment is kept by the ledger itself. |
| Always send small segments | Each is a command for every node, so good lines and the burst would pay for bad ones. |
| Put the sync among the query's hand-ins | The refill would wait for the read, and a wrong clock would refuse both. |

## Wrong guesses

- We let a client take its own first handshake for the line's usual one. In a crowd that handshake is the queue, and the client then stopped racing nodes. It now believes that only once the line has cut a call.
- We gauged a pooled connection with a status, as if it were as long as a handshake. It has a quarter of the bytes, so a line that had slowed down was still sent a copy.
- We gauged a line by a handshake's bytes alone. A near line of 200 kbit/s then looked quick, and 3,000 payments still took 149 kB. The time that the handshake spends waiting now counts too.
- A browser first sent every try without an empty call. With no signal, the time that it took to sign each one could pass for a full node hanging up, and the wallet would rest instead of saying "No signal". It goes back to empty calls once f nodes are out of reach.
- We believed any long answer for as long as it kept the pace of the worst line that its handshake allowed. A reviewer's liar then held a read for 31 s, where it had had 1.3 s on a good line and 3 s on 3G. In simulated time it now gets 1.3 and 3.2 s again.
- We tested only cuts that reset the connection. When signal lapses without a word, f+1 dead uploads filled every place, and a handshake that had waited for signal passed for a slow line. The oldest is now hung up on, and the gauge is repeated every 5 s.
- Calling f more nodes at once was meant to save round trips. On 2G their handshakes only queue behind one another, so nodes are tried one at a time there.

## What stays

- On 2G a device that first meets a lying node cannot be informed in 15 s, since one try takes over 7. With a dead node and a liar, an early build took 21 to 27 s at p99, and this one takes 18. A spare connection would hide the second handshake, but every sync of a crowd would pay for it.
- Nothing shows how far an upload has got. If the gauge is wrong, a second copy shares the line, and the first goes on.
- A liar can hold up a steward's bulk read for 30 s, since such a page may be of any size.
- If a silent lapse ends all of a command's first three handshakes, it tries a fourth node only after 20 s, since that looks just like a crowd. The command may time out, and then blames nobody.
- For a minute after a large transfer is lost, a device puts delays down to its own line, even if a liar or a stalled committee was the cause.
- If no honest node is in reach, liars that trickle an answer can hold a command for some minutes on a good line. On a thin one they can hold a bulk read for as long as the length that they announce would need.
- One hand-in cannot be cut. It has up to 501 entries, and needs a spell that is long enough for them.
- The ledger's [budget for very long logs](../docs/protocol.md#budgets) takes only full segments. A device that has used up its own 2 MiB therefore sends full ones, whatever its line.
- A line with round trips of over 100 ms looks like a thin one at first, so a long log takes one or two more commands than it did, however fast the line is.
