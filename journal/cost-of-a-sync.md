# The cost of a sync

## The problem

A crowd of small syncs saturated one 32-core machine, which ran seven nodes and the lab, near 9,000 a second. Past that it fell
to between 3,700 and 6,200. A sync cost the lab 1.45 ms and the nodes 1.9 ms together. In profiles, a node spent about a fifth of its
time on devices' signatures and a fifth on their connections. The lab spent 28% in TLS, and 18% on scheduling goroutines and growing
their stacks.

## Signatures

All seven nodes check each sync's signature, so it is the one large cost that is paid seven times.

| µs a signature, on one core of a busy machine | |
|---|---|
| the standard library | 68 to 76 |
| curve25519-voi, singly | 37 to 41 |
| in batches of 4, 16, 64 and 256 | 31, 25, 23 and 18 |

A block is now checked in batches of 16 to 256 (88fab5e). Blocks grow under load, so a sync gets cheaper when that matters.

Batches need the cofactored equation, and the standard library uses the other. They differ on signatures that a key's owner can
craft, so mixing them would split the committee. Keeping the standard library in the wallet alone would have let a lying node put
a vote in a certificate that nodes take and phones refuse. So there is one rule everywhere, which costs the wallet 78 KB of download.

## Connections

- **The device's transport** (d0bbf18). `http.Transport` starts four goroutines for a connection that carries one request, and
  finishes a handshake even after the call is given up. Ours uses the caller's goroutine, hangs up at once, and sends the
  handshake's end with the request.
- **Callers that have gone** (a5bcf81). A hedged call that waits in a node's queue is often answered elsewhere meanwhile, but its
  greeting is still there to be read. The node now asks the socket first.
- **The lab's threads** (3839f12). Sixteen workers with five threads each, on 32 cores, did far worse than with two each.

`crowd.json --scale 0.12` on a quiet 32-core machine: 108,000 syncs. These are **single runs**, so small differences mean nothing.
The rate is all syncs over the timed part, its tail included. No promise was broken in a run that finished.

| 15,000 due a second | Syncs a second | p99, ms | Nodes, µs a sync | Lab, µs a sync |
|---|---|---|---|---|
| before (f71c6d9) | 5,110 | 14,468 | 2,541 | 3,229 |
| batches, transport and gone callers | 11,615 | 2,447 | 1,171 | 1,355 |
| and nodes of 4, 3 or 2 threads | 10,340; 11,430; 9,867 | 4,888; 2,817; 5,809 | 1,253; 1,108; 1,101 | 1,609; 1,425; 1,663 |
| nodes of 4 threads, at a lower priority than the lab | 9,393 | 6,506 | 1,213 | 1,772 |
| nodes of 4 threads, **workers of 2** | 14,463 | 537 | 1,035 | 867 |

The last row changes the lab and not Tallyline: only the first two compare like with like.
Our guess had been that the nodes' threads or priority would decide it. Neither did.

## Past saturation

| 24,000 due a second | Syncs a second | p99, ms | Bytes up (728 at ease) |
|---|---|---|---|
| workers of 5 threads | 5,949 | 13,174 | 1,284 |
| workers of 2 | 7,098 | 11,375 | 1,430 |
| workers of 2, nodes of 3 | 10,433 | 7,286 | 1,075 |
| workers of 2, and a door that all but shuts at a backlog of 256 | 10,483 | 7,213 | 988 |
| workers of 1 | did not finish in 130 s; we did not find out why | | |

A node with cores to spare let everybody in, took each upload, and only then said `busy`; the device went on to two more nodes. On
seven 8-core machines each device of a burst sent its log four times. So a node now lets callers in more slowly as its backlog
grows (fcacc8e). The door in the table was the trial. What we kept is a smooth curve, because a fixed bound caps throughput
whenever confirming is slow for some other reason, such as distance. The same commit stops the client doubling the wait that a node
asks for, which had left devices asleep for up to 20 s beside an idle committee.

The curve was measured only on a very busy machine, with `burst-at-once.json --scale 0.15`, twice each, alternately:

| | Without | With |
|---|---|---|
| p99, s | 10.3 and 19.1 | 10.5 and 12.4 |
| bytes up (3,110 at ease) | 5,553 and 8,783 | 4,409 and 4,435 |
| a node's CPU for a spend, in floors | 3.9 and 5.5 | 3.5 and 3.3 |
| a node's peak memory, MiB | 775 and 922 | 616 and 618 |

On seven 8-core machines at full scale, the 30-second burst went from a p99 of 41 s (30c163a) to 445 ms (2f67b23). That is the
batches, the connections and [the serial path](serial-path.md) together, and it came **before** the curve: it shows no gain from that.

**What is left.** On one machine the crowd's throughput past saturation was at best 72% of the highest rate seen, and we wanted 80%.
When the lab is short of cores every device finds its node slow and asks two more, and each of those calls costs the lab a handshake.
Real devices bring their own processors. We did not make the lab hold devices back, since it would then no longer offer the
load that the workload names. More patience before hedging would help too, but everyone who meets a dead node would pay for it.

## Spends

Following the hash chain costs each node about 115 ns a spend, and cannot be shared or skipped. Reading short numbers directly took a pass over a
segment from 18 to 12 ns a spend (b145cd1), and [the serial path](serial-path.md) took the ledger's passes away.
`burst-at-once.json --scale 0.3` on the quiet machine then cost a node 3.0 to 3.6 times the floor, in four runs with different settings.

## Not kept

- **P-256 for the key exchange:** about 80 µs at each end against 100 to 125, which is some 3% of a sync, for more bytes. Not built.
- **A lazier collector in the node** (`GOGC=200`): no gain that one run could show, and 483 MiB against 362.
