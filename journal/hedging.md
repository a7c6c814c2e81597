# Hedging: how many nodes to ask, and when

With two of seven nodes silent, one sync in 21 picks both before a good one. So the slowest 1% wait for two timeouts, whatever
the committee does. But a device cannot tell a silent node from its own slow link, and on that link a second upload slows
the first.

## Now: connect first, and upload once

The timer below could not tell a stalling node from a slow link or a crowded committee. In an overload one visit became seven submissions, and
the copies kept the overload going. Racing had since been added beside it twice, once between nodes and once between QUIC and TCP, and a reader of
one node had a loop of its own. There is now one hedge, [`client/hedge.go`](../client/hedge.go), and a transport only connects and carries.

It rests on one fact: **a node shakes hands only when it has room.** So a handshake is the node's permission to upload, and its duration measures
the link and the crowd together.

- After 200 ms without a handshake, a device joins the queues of f more nodes. It uploads to the first that shakes hands, and hangs up on the rest.
- It never leaves a queue for being slow, since it would go to the back. It joins one more every 20 s.
- It sends copies only if the answer takes 200 ms more than the handshake says that it should, and only to nodes that then shake hands.

One idle 32-core machine, with a new seed for each of three runs, taken in turn. No promise was broken. Waits are p99, in seconds.

| | The timer, with racing, over TCP (7d65999) | Connect first (cd06bdf) |
|---|---|---|
| Small logs over 200 to 500 ms and 40 to 1,500 kbit/s, 500 a second | 1.78, 1.77, 1.76; 1.0 KB up; 3.3 connections | 1.78, 1.77, 1.79; 1.0 KB; 3.0 |
| Full logs over 50 ms, 333 a second, nodes 30 ms apart | 0.32, 0.31, 0.31; 1 connection | 0.31, 0.31, 0.31; 1 |
| The same with two nodes that `lie-slow` | 1.84, 1.99, 1.88; 4.1 KB up | 1.69, 1.40, 1.92; 5.4 to 6.2 KB |

We expected the new hedge to win the first row, where 84d5379 took 5.6 s and 19 KB with UDP blocked. It did not have to: taking out QUIC had
already done that. The gain is in a crowd, and in having one mechanism. **The last row got dearer.** A committee that has room, but is slow
because its proposers lie, is sent copies after 400 ms where it used to be 750.

### Copies to f nodes at once, or to one at a time

One at a time is `wanted` growing by one each time that the answer is overdue; it was a change of three lines to 18d863b. Nodes are 20 ms apart.

| Two faulty nodes of seven | One at a time | **f at once** (ab254d4) |
|---|---|---|
| Paused | 0.58, 0.57, 0.62; 3.0 KB up | 0.59, 0.64, 0.79; 3.1 KB |
| `lie-slow` | 1.98, 2.17, 1.36; 4.2 to 4.8 KB | 1.94, 1.29, 1.50; 4.7 to 4.9 KB |
| `lie-split` and `lie-junk` | 1.22, 1.19, 1.19; 3.6 KB | 2.77, 1.34, 1.05; 4.0 to 4.5 KB |

Neither is clearly quicker here, and one at a time sends less. We kept f at once for the liar that the lab lacks: one that votes properly and only
stalls devices. By arithmetic, two of those cost 0.8 s this way and 1.3 s the other.

**With liars the aim of one second is missed.** Devices that could reach only the honest nodes already waited 0.73 and 0.81 s (single runs, at a quarter of the
rate), for the rounds that lying proposers waste. A device that first picks a liar adds half a second. Only sending everything to f+1 nodes, always, would close that.

### What we did not build

- **Asking a second node whether it has seen the command,** before uploading it. That saves bytes, but the handshake costs a node more, and every node would need an index of its peers' bundles.
- **A node's word that it is slow.** A liar would say so too.
- **Three connections for each device in a crowd.** A full node and a paused one look the same until the handshake, so the first visit must take f+1. A device
  that comes back by itself for its receipts waits 5 s before it races, and usually takes one.

### In a browser

`fetch` does not say when it has connected, so the wallet makes an empty call first, which costs a round trip. It skips that for a node that replied in the last 20 s,
and for the node of its last sync, to which the page connects as it opens. That handshake used to wait for some forty modules to load. It is now the
first thing that the page does. In Chromium, from cold, on a 300 ms link with 50 receipts (`BenchmarkColdReconnect`; the median of five, three times in turn):

| ms | Before (18d863b) | After (ab254d4) |
|---|---|---|
| Refilled | 1,207, 1,206, 1,178 | 1,084, 1,075, 1,090 |
| Informed | 1,582, 1,586, 1,550 | 1,467, 1,446, 1,481 |

The program is ready at about 600 ms. What is left is three round trips, which is 900 ms, so no work on the program's start can reach 800.

The hedge also says what it is waiting for, after two seconds. A browser cannot tell no signal from a queue, so the wallet then asks its own site, which is on no node.

## The first design: a timer

Asking f+1 nodes at once needs no timeout, but triples every node's handshakes and every device's upload, all year, for the
sake of a rare fault. We did not build it; the shortest wait below comes close to it on slow links. The client waits for a
fixed *patience*, plus the time that its upload would take at 100 kbit/s.

1,400 devices sync 500 spends each over 15 s: half in town (50 ms away), half on farms (300 ms, 100 kbit/s). Single runs on a
busy 32-core machine, at 029bc02 or just after, changing only `DefaultPatience`. No spends were refused.

| Patience | Town p99 | Farm p99 | Farm, bytes up and down | Two paused: town p99 | Two paused: farm p99 |
|---|---|---|---|---|---|
| 150 ms | 213 ms | 1,451 ms | 6,251 + 2,279 | 934 ms | 2,018 ms |
| **500 ms** | 219 ms | 1,446 ms | 3,295 + 1,756 | 1,609 ms | 2,693 ms |
| 1,500 ms | 211 ms | 1,309 ms | 3,072 + 1,231 | 3,608 ms | 4,714 ms |

An earlier set, on the first engine and a busier machine, had worse waits in the same order with two paused, except that
150 ms gained less: 1,562, 1,881 and 3,889 ms in town.

150 ms has the best tail under faults, but farms then upload everything twice, and so would everybody once the committee
took a few hundred ms: just when it can least afford it. At 500 ms a farm does hedge, but its first call ends while the second
is still shaking hands, so it pays for a handshake and not for an upload. That still costs it 140 ms, which we had not expected.

We thought of scaling the wait by the time that the connection took. That would spare farms the handshake, and make their
wait under faults that of the last row. The tail matters more, so we did not build it.

## The first version buried a stalled committee

It doubled its patience after f hedges, but went on until all seven had the sync, and it treated "unavailable" as a reason to
try the next node at once. The lab found the result when a committee fell behind: each device held seven connections, and sent
its 3 KB log some twenty times in 14 s. Getting past f bad nodes never takes more than f+1 calls, so c0076de caps open calls
there, and once f+1 nodes have put the client off it rests before each further call.

| 2,000 devices, no quorum for 13 s | Bytes up, each | A node's CPU | p99 |
|---|---|---|---|
| Before | 63,302 | 6.1 s | 13.7 s |
| After | 8,109 | 3.2 s | 13.7 s |

A committee that takes over 1.5 s without saying that it is busy still gets each sync three times.

## f+1 refusals are not always enough

One of f+1 nodes is honest, but it need not be up to date. Just after a device is enrolled, two liars and one honest node that
is a block behind all say "unknown device". Up to f honest nodes can be behind a confirmed order, so a refusal that depends on
the ledger's state takes 2f+1. A query does not have this problem, since it names its height.

## Why there are three hedges

A node also asks a second peer when the first is slow, both to catch up and to gather signatures for an answer. We compared
the three, meaning to keep one. They share only a `select` on a reply and a timer. We did not build the merged version.

| | [A client](../client/hedge.go) | [Catching up](../internal/node/catchup/hedge.go) | [Co-signing](../internal/node/query/cosign.go) |
|---|---|---|---|
| Needs | one proof, or f+1 or 2f+1 answers that agree | one reply that proves itself, or else the longest short one | f signatures of its own answer |
| Asks first | any node | the peer that last served the most bytes a second | the peers that have lately signed soonest |
| Asks another when | a handshake or an answer is late | too few bytes are arriving | a reply is later than that peer's usual |
| A call is | a new connection | a call of up to 16 MiB on an open link | a message each way, with no goroutine for the asker |
| Gives up | never; it backs off | when those still silent may all be liars | after f+1 refusals, or 10 s |

A shared function would take each row as a parameter, and each caller would keep nearly all of its code.
