# Callers with no key

## The problem

Bodies over 16 KiB shared 128 MiB, first come, first served. A reviewer with one address and no key stalled 512 uploads at each
node, and no larger sync got in anywhere. Our own `slow-connections` abuse had been filling that memory all along. We had not
noticed, because the lab's spends have no references, so its longest sync was 9 KB.

Each shared budget on the way in had a fault of that kind:

| Budget | How to take it |
|---|---|
| memory for bodies | stall uploads |
| connections | from 192 addresses, or IPv6 networks of one subscriber's /48, finish a request and never read its answer. A connection with a request under way could not be closed. |
| the same, against slow links | connect again and again. A full node closed its oldest connection, which was the honest upload that took more than two seconds. |
| the same, against neighbours | fill the node from a carrier's shared address. All further callers from it were closed as they came. |
| signature checks | put eight forged syncs on each connection into one queue |

## The options

| Option | Why not |
|---|---|
| A budget for each address | Thousands of phones share a carrier's address with the attacker, and one IPv6 subscriber has 65,536 networks. |
| Smaller segments after a failure | It costs round trips where they are dearest, helps no order or accusation, and every client would have to know. |
| A signed header, so that a known key gets its own budget | A second signature for each sync, and the handshake before it would still need all that follows. |
| Bodies on disk | A stranger could then fill the disk, which stops the node. |
| No shared memory: every connection may hold the largest request | 2.1 GB, and twice that before the collector runs. |
| **Enough memory for a sync on every connection, and take back what is not being used** | Chosen. |

Only the last was built. The door's half of a signed header was [tried later](bugs/251-thousands-of-networks-keep-a-sync-out.md), and not kept.

## The design

The memory has since become one smaller budget, which also counts what TLS and HTTP keep: see [bug 201](bugs/201-memory-beneath-the-parsers.md).

- **A body holds what has arrived,** in pieces of 4 KiB. The old buffer doubled as it grew, so its 128 MiB were really several times that.
- **The memory is 128 KiB for each of the 6,144 places,** and a test holds the largest sync to that size. So if memory runs out,
  somebody is holding more than any sync needs, and there is always such a one to close.
- **A connection pays for its place in bytes,** at 16 kbit/s, after two seconds' grace and up to ten seconds ahead. A full node closes the
  one that is furthest behind. This rule does not look at addresses, so it holds for neighbours and against any number of them.
- **If none is behind,** a network with more than its share, and twice as crowded as the newcomer's, gives up a place. A caller is
  counted at three sizes: /32, /24 and /16, or /64, /48 and /32.
- **Otherwise the newcomer is closed** before its handshake. The node used to wait for a place, which left all others behind it in the kernel's queue.
- **An upload may take five minutes,** and not one, since a stalled one no longer keeps anybody out.
- **Signature checks take turns** by network, then address, then connection.

At first only a connection over its 128 KiB could be closed for memory. An attacker who stopped at exactly 128 KiB in every place then
kept out all larger orders and accusations. We saw that while asking why a planted bug had survived the tests.

## Measured

Single runs, on a 32-core machine with other work on it.

| | Before | After |
|---|---|---|
| `stalled-uploads` on one node: 67 KB syncs at 320 kbit/s from the attacker's address | 3 of 3 kept out | 3 of 3 confirmed |
| that node's peak memory | 884 MiB | 1,476 MiB |
| `slow-connections` on three nodes, 2,000 devices in 12 s: p50, p99 | 207, 418 ms | 198, 405 ms |
| a node's peak memory in that | 791 MiB | 712 MiB |

## The port for peers

It kept the newest 256 handshakes. So 256 connections from anybody, within one round trip, closed a peer's, and no link could be made. It now has
two doors of the same kind, with no grace, since a peer speaks at once. One is only for the addresses at which peers have proved their keys, in
either direction, and so a stranger elsewhere cannot take a place there. A node that has just started learns those addresses by dialling out.
A signed first packet would also keep out a stranger at a peer's own address, but it needs a clock or a round trip against replays.

## What is left

A peer is known by its address only after one link. Until then, and against a stranger who shares that address, it is like any device.

An attacker who opens more than 3,000 connections a second, at the honest caller's own address or from some 200 addresses in a dozen networks, keeps
every place within its grace. Places then go by lot, and a device must try more nodes, or again; once in, it is safe. One who really
moves 16 kbit/s in all 6,144 places, 100 Mbit/s at each node, is never behind, and can keep them all. Neither
holds back a caller from a less crowded network. Beyond that it is a plain flood, which no rule inside the node can answer.

At first every byte paid, either way, and a review held all the places with 1.7 Mbit/s by asking for the node's status. Now what the node sends
pays only for its handshake, and for a confirmation or a signed answer, which take a signature. A key that is no member's earns only a refusal, about as long as its query.
