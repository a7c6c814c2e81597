# How a sync travels

**By HTTPS over TCP, through `net/http`, and in no other way.** For a while a sync went in the first packet of a QUIC connection. The last commit
that has QUIC is 84d5379. This page first says why it went, and then keeps the account of why it came.

## Why QUIC went

- **A caller with no key killed a node in 29 s**, with 207 MiB of one-byte frames behind a gap. The library holds up to 15 MiB of those for each connection,
  where none of our budgets could see it. Its newest version does the same. TCP leaves reassembly to the kernel, which bounds it.
- **It fed the collapse in a crowd.** A request in the first packet is on the line before it can be refused, there is no kernel's queue to wait in,
  and a connection costs twice the CPU. An overloaded committee refused 50 handshakes for each device's visit.
- **Members gained nothing.** They use the wallet, and a browser never sends a POST in its first packet.
- One recorded first packet let an eavesdropper repeat a query, and watch the size of the answer.

| Single runs, at 84d5379 or just before | QUIC | TCP |
|---|---|---|
| The Go client, 50 ms links, 320 syncs a second on one machine: p50, p99 | 80, 98 ms | 181, 198 ms |
| The same over 300 ms links that lose 3% each way | 359, 1,153 ms | 938, 1,922 ms |
| Small logs over links of 200 to 500 ms and 40 to 1,500 kbit/s: p50, p99, bytes up | 0.5 s, 1.1 s, 10 KB | 1.3 s, 5.6 s, 19 KB |
| The wallet in Chromium, from cold, on a 300 ms link: refilled | 1,348 ms | 1,338 ms |
| A node's CPU for a connection, at 3,300 a second | 732 µs | 343 µs |

The Go client pays two more round trips, so the headline doubles. It is now a figure that a member's wallet can get. The third row's TCP was
a fallback from QUIC. With QUIC gone it took [1.8 s and 1.0 KB](hedging.md), as in the first version.

We could have kept QUIC behind a patched copy of the library. That would have left two transports, two doors and two sets of bounds, for a client that members
do not use. Tickets, doubled packets and the hand-written HTTP client went with it. CometBFT still links the library, but nothing of ours listens on UDP.

The rest of this page was written when QUIC came.

## The problem

A sync over TCP and TLS is three round trips. Over real links of 300 ms that lose 3% each way it took 1,014 ms, and 2,000 at p99,
though the committee's own part is about 30. A browser added a fourth, for a preflight. And a device could not tell a node that was cut off
from its own slow link, so two such nodes cost it 1,709 ms.

Unless it says otherwise, each figure is a single run of the lab on one idle 32-core machine, with 500 spends a sync. Its links drop real
QUIC packets. What they do to TCP is a model.

## QUIC, and what it costs

A bare server on two threads, with a new connection for each 3 KB request. The machine was very busy, so compare within a column.

| The server's CPU for a connection, µs | 48 a second | 470 a second | 3,300 a second |
|---|---|---|---|
| TCP and TLS | 808 | 815 | 343 |
| QUIC, a plain stream | 1,426 | 1,236 | 789, and 8% failed |
| **the same with a ticket (0-RTT)** | 1,340 | 1,202 | 732, and 9% failed |
| HTTP/3 | 1,708 | 1,386 | 1,045, and 11% failed |

The first two columns are one node's share of 333 and 3,300 syncs a second. A ticket saves little CPU, since the key exchange remains. Where TCP
gets cheaper in a crowd, QUIC breaks down: it has no queue in the kernel. So a node takes **250 QUIC connections a second for each core, and refuses
the rest**, who come back over TCP. Devices use a plain stream, and only browsers get HTTP/3.

In a whole node the difference is smaller, and the wait is less than half:

| 50 ms links | p50, p99, ms | A node's CPU, s |
|---|---|---|
| 320 syncs a second for 10 s: TCP | 181, 198 | 8.6 |
| QUIC | 80, 98 | 9.3 |
| 2,000 a second for 5 s, of 50 spends: TCP | 185, 204 | 8.7 |
| QUIC | 84, 102 | 9.8 |

A request in the first packet can be replayed by anyone who sees it. So can any command or query, and the reply is sealed for the true caller alone.

**Tickets never expire.** TLS ends them after a week, which is just when a device that has been offline needs one. Their key comes from the node's own,
so they outlast its disk. The price is that whoever steals a node's key can read recorded requests, and that an eavesdropper can recognise a ticket that is
used twice. A device seldom stays long enough to be given a new one.

## Loss

We expected QUIC to cure the tail, and it did not. A node keeps 0-RTT data for only 100 ms if the handshake's first packet is missing, and the device
cannot learn of the loss before the handshake is over. So 3% of syncs took four round trips, and a second loss made that five.

| 300 ms, 3% lost each way | p50 | p99 | Bytes up |
|---|---|---|---|
| UDP blocked, so TCP | 938 | 1,922 | 15,970 |
| QUIC with no ticket | 638 | 1,624 | 11,703 |
| with a ticket | 334 | 1,515 | 9,051 |
| the same, on a busy machine with four nodes, after the patience below was mended | 358 | 1,549 | 8,231 |
| and the first packet sent twice | 358 | 1,423 | 9,486 |
| **and the first five sent twice** | 359 | 1,153 | 11,860 |

The copies are sent only if the last handshake took over 150 ms. On a link of 100 kbit/s they follow the upload, and the refill took 844 ms with them
and 843 without. What remains is mostly the loss of the confirmation itself, which costs two round trips. About 2.5 KB of each upload is waste: the
library assumes a round trip of 100 ms, repeats its greeting after 200, and cannot be told better.

## Racing connections

A device remembers how long its last handshake took. When one takes a quarter longer, and 40 ms more, it connects to f other nodes and sends them
nothing. The first to answer gets the upload. With two of seven nodes paused, at 333 syncs a second over 50 ms links, the wait was 87 ms, 363 at p99 and 852 at
most, with 1.6 connections a device. [A fixed patience](hedging.md) gave 1,609 ms. Racing from the start would bring that nearer to the fault-free 98 ms,
for three handshakes in every sync all year; we did not build it.

Two mistakes:

- At first a spare connection that was slow fell back to TCP too, and every call could start a race. On a machine with eight times more work than cores,
  the lab's devices opened 80 connections each. Now there is one race for a question, and a slow spare is dropped.
- Patience on a connection that was already open made no allowance for the link, so every device at 100 kbit/s asked a second node for its account.

A node acknowledges a request as soon as it has all of it, which ends the allowance for the upload. A liar that acknowledges and stalls costs 500 ms and
three round trips.

## Floods

A UDP source can be forged, so the [door's](callers-with-no-key.md) shares by network mean nothing before the handshake is done. A Retry packet would prove
the address, and cost the round trip that QUIC is here to save. Instead QUIC has a small budget of its own, first come, first served, and **any failure over QUIC
leads to TCP**, whose door a datagram cannot touch. Unproved callers share one turn at checking signatures. So a stranger who fills that budget, by a few Mbit/s
of greetings or by keeping 2,048 connections alive, costs honest devices three round trips, and keeps none out. The lab's `udp-flood` does the first.

## No more Connect

The calls carry bytes that are already encoded and signed. Connect and protobuf added a schema, a generator and 700 generated lines, and the browser could
afford neither, so it spoke JSON by hand, with base64 and a preflight. Now five kinds of frame serve QUIC, TCP and the browser from one implementation. We lost gRPC.

## The browser

A browser sends no POST as 0-RTT data, and keeps no ticket once it is closed, so a cold one needs two round trips over HTTP/3, or three over TCP. The page
therefore connects to the node of its last sync while the program is still starting. Keeping to that node afterwards was wrong: the test with a lying node
showed a wallet that never asked any other. `BenchmarkColdReconnect` in `web` times it all with Chromium, over a link of 300 ms.

## A p99 near one second

Two fault-free runs on separate machines had a p99 of 972 and 1,001 ms. That is the old patience, 790 ms, and one more sync. So over 1% of devices were
kept waiting by the node that they asked first, and served at once by the next: a stall of the whole committee would not look like that. Nor can the
accept queue have overflowed, since 4,096 places take 8 s to fill at that rate, and no wait was over 1.3 s. That leaves one node falling behind the rest, or
SYNs lost on the way. **We have not proved which.** Racing now covers the second, and the first still costs the patience.

## Past saturation it may be worse

With 20,000 devices due in one second, and the lab sharing its 32 cores with the nodes, the p99 was 13.7 s, with 9.5 connections and 30 KB up for each device.
On a machine that was getting under half of its cores, the same run had not ended after 85 s, while with TCP alone and no racing it had a p99 of 11.8 s and 4 KB up.
A lab that is short of cores finds every handshake slow, which real devices would not. But a refused 0-RTT upload is wasted for them too. This needs separate machines.
