# Thin links: lanes, availability and a short queue

## The problem

Every early figure came from links with no limit. With each node's uplink at 50 Mbit/s, one liar stopped all ordering: it gave each node 8 MiB of bundles that
no other had, and each proposer then had to send its own to five peers within 400 ms. With no liar at all, three times what 100 Mbit/s can carry brought ordering
down from 4,046 commands a second to 520, as every bundle was sent again each second. And a vote waited in the modem behind all of that.

[The mempool](../internal/consensus/mempool/lanes.go) is what we built. The engine's figures below are from `go test ./internal/consensus -run '^$' -bench Consensus`, on idle 8-core
machines: 333 commands of 3.6 KB a second, nodes 30 ms apart, and one first-come queue on each honest uplink. The liars' uplinks have no limit. "Before" is `3a49bca`.
Ranges are over all the runs of the final rules and their near forerunners, two to five for most rows.

| Two liars, at 50 Mbit/s | Before (one run) | p50 ms | p99 ms |
|---|---|---|---|
| hoard | 119 commands a second | 105 | 141 |
| catch up greedily | 59 a second | 148-169 | 249-387 |
| propose 8 MiB that few hold | 214 a second | 126 | 1,209 |
| propose all that they may of what nobody holds, greedily | nothing | 251-414 | 1,520-2,060 |
| flood three nodes and starve two, greedily | 58 a second | 218-335 | 1,074-1,872 |
| the same, and slowly | | 435-521 | 937-1,598 |
| *none; three times what the links carry* | 457-695 a second | 1,564-1,669 a second | |

The links carry about 1,890 a second with no votes at all.

## Certified or on trust

Narwhal proposes a bundle only when 2f+1 nodes have acknowledged it. Autobahn also proposes the tip of each lane at once, unless that lane has let it down.
We built both. Our acknowledgements are not signed, since the prevote still says "it is on my disk"; so they cost no signature and no fsync, and a false one costs only time.

| No faults: p50 / p99 ms | Before | Certified (`1a56c31`) | **With 64 KiB on trust** |
|---|---|---|---|
| 12 MB/s on one machine | 26 / 41 | 28 / 45 | **26 / 42** |
| 1.2 MB/s, 30 ms apart | 95 / 126 | 116 / 145 | **95 / 127** |
| 12 MB/s, 30 ms apart | 105 / 138 | 126 / 159 | **106 / 142** |

Certifying costs a trip, and more CPU, because acknowledgements cannot wait to share a message. Trust costs a fetch of 64 KiB in ten seconds for each liar and proposer.
[Trust has since gone.](halts.md#would-narwhals-rule-be-simpler)

## Availability is not enough

Two liars and three honest nodes make 2f+1. So the liars flooded those three, voted, and served nothing. The five decided 512 KiB of rubbish in every block, and the other two honest
nodes fell behind without end; a confirmation needs them if the liars do not sign it. Nobody can tell that from two liars who pretend to lack an honest node's bundles,
so the lane cannot be shut out. It is held to what honest lanes have, and earns any more slowly (`relay.go`). We first held *every* lane to that, and an old test showed that one busy
honest node then got only 256 KiB a block. Now bundles that every node holds do not count.

## Keeping votes out of the modem's queue

| Option | |
|---|---|
| The operator states the rate | Not built. Lines vary, and devices share them. |
| A fixed window for each peer | 32 KiB in 30 ms is 1 MB/s: too little for a long, fat line, or to catch up. |
| A window that grows with a peer's acknowledgements | Not built. A liar holds them back until it is large, and then sends them all. |
| **A small fixed window, and a spare rate set by probes of all peers** | A liar's word counts for nothing, and a busy processor can only push a node back to its windows. |

The first controller cut the rate by 30% for as long as it saw a queue. It swung between 0.1 and 7 MB/s, with queues of 60 ms. Looking at where the queue is heading holds it at 2 to 3.5 MB/s, mostly under 30 ms.

## Devices that ask twice

The engine's figures flattered us. With real devices, one that waits asks another node, and each copy went to all peers again. These runs are the lab's, with 10,000 devices that only refill.

| | Lanes alone | Taking only what spreads in 250 ms, and leaving a copy to its first node |
|---|---|---|
| 10 Mbit/s, offered 1,000 syncs a second | 100 a second | 345 a second; the links carry about 450, votes included |
| 50 Mbit/s, the burst's rate, liars that flood, withhold and fetch: p99 | 4,456 ms | 2,117, 2,578 and 2,701 ms |

With liars that hoard and fetch, p99 was 1,783 ms, which is the devices that chose a liar first. With none it was 326 ms.

## What we deleted

Proposals were timed, to pass over a liar that dawdled (last in `14b06bb`). That brought its median from 39 to 27 ms, and its p99 from 166 to 147. On thin links, where honest
proposals take uneven times, it seems to have hit those: with the rule, the worst of three runs had a p99 of 1,598 ms, against 1,174 without. It went. So did all timed resending.

## On separate machines

Seven 2-core machines in three sites 30 ms apart, with 1,000 IOPS and 50 Mbit/s each way for peers and devices together, at `14b06bb`, so before the section on devices. Traffic
went through tunnels that use the same cores. Single runs, with the checker on.

| 333 syncs a second, of 500 spends | p50 / p99 ms | Promises broken |
|---|---|---|
| Refills only; two liars hoard and fetch | 328 / 1,687 | none |
| They flood, withhold, fetch and are slow | 319 / 1,728 | none |
| They hoard and fetch; two nodes lose power in turn, and then all seven | 611 / 12,083 | none |
| Devices also read their news, 97 KB each; no liars | 3,383 / 9,560 | none |
| The same, with liars that hoard and fetch | 14,903 / 72,635 | none |
| Refills only, 2,000 a second for 10 s, at 20 Mbit/s | not finished | 11,570 of 20,000 devices were not done after two minutes |

The last three rows failed because devices share the line: see [shared lines](shared-lines.md).

## Fat lines

With lanes, p99 at 12 MB/s went from 329 to 459 ms with nodes 80 ms apart. Taking the spare rate's limit away showed that its slow start was the cause. Starting faster loses far more than it gains.

| p99 ms, on 8-core machines | 12 MB/s, 80 ms apart | The same after a rest | 96 MB/s | 50 Mbit/s, liars that flood, withhold and fetch |
|---|---|---|---|---|
| Start at 3 MB/s, and grow by 30% a round trip | 474, 677 | 500, 522 | 94, 103 | 1,001 |
| Double instead | 371, 382 | | 159 | 4,082 |
| Start at 12 MB/s, and double | 358, 361 | | 515 | 10,846 |
| No limit | 343, 349 | | 469 | 36 commands a second |
| **The first, but keep the rate through a rest** | as the first | **346, 349** | as the first | 1,388 |

The losers differ by one constant each, and were not committed. Each row had a machine of its own, and machines differ. The 329 ms once seen at 96 MB/s, against 82 before lanes, did not come back.

## What is left

- **20 Mbit/s** bears two dead nodes (p99 290 ms) or two hoarders (356 ms). Liars that flood, withhold and fetch bring it down to 115 commands a second.
- **The first half second on a fat line** is slower, once after each start of the node.
