# Overload

This is the first remedy. Yielding before each caller remains; the bounds and appointments below gave way to [one measure of load](one-queue.md).

## The problem

When every device comes in the same second, the committee should go on at its full rate and let the rest wait. It did not.
With 20,000 devices at once and one core for each node, it made **no block for 12 s**.

We had guessed that the danger was too many commands, and had bounded those: 2,048 under way through a node, then "busy, try
again after N". The bound held and did not help. In those 12 s a node refused 17,871 calls, and each refusal had cost a TLS
handshake, which costs about as much as the node's whole share of a sync. Go's scheduler has no priorities, so every step of consensus
waited behind thousands of handshakes. Devices heard nothing and asked other nodes, which made more handshakes.

## The fix

The goroutine that accepts connections now yields before each one. With a core to spare that costs nothing. With none, the node
takes one caller for each turn that its other work has had, and the crowd waits in the kernel's queue, where it costs nothing.
There is no rate to tune.

`burst-at-once.json --scale 0.25`: 50,000 devices with 500 spends each, in one second. Each node had two cores of a quiet 32-core
machine. Three runs of each, alternately, with the same client; no spend was refused and no promise broken.

| | Before (e105de4) | After (28ccbe7) |
|---|---|---|
| p50 wait | 24 to 50 s | 5.6 to 6.9 s |
| p99 wait | 54 to 72 s | 11.5 to 13.7 s |
| a node's CPU for a sync | 1,394 to 1,853 µs | 464 to 536 µs |
| bytes up for a sync (3,110 at ease) | 17,549 to 24,545 | 3,565 to 3,585 |
| a node's peak memory | 965 to 1,019 MiB | 511 to 545 MiB |

We also thought of a semaphore around the handshake's arithmetic, and of a rate of accepts that follows the backlog. Neither was
built: the first leaves thousands of connections open and timing out, and the second would slow the recovery from a stall. (We
[built the second](cost-of-a-sync.md#past-saturation) later, with a floor under the rate, for nodes that are behind with cores to spare.)

## Where it does not work

The node must know that it is short of cores. Seven nodes that each count all of one machine's cores never think so. With 45,000
small syncs in four seconds, on a machine overloaded by other work too, two runs of each gave a p99 of 11.7 and 20.5 s when each
node counted 32 cores, and 8.1 and 12.1 s when it counted four. `up` therefore gives each node a seventh of the machine. On a
shared machine, set `GOMAXPROCS`.

## The other bounds

- **Each caller that is turned away gets a time of its own,** spaced at the rate at which the node is finishing work. One time for
  all would bring them back together.
- **A replay is charged apart from its device's new commands,** and taken only while the node is nearly idle. Otherwise anyone who
  had seen a device's syncs, such as a lying node, could use up its share. A forged command is charged to nobody, for the same reason.
- **Slow connections** are in [liars.md](liars.md).

## Where a node's time goes

From single profiles of one node on a busy machine, so take the shares and not the times.

| Share of CPU | 500 spends a sync (first engine) | A few spends a sync, overloaded |
|---|---|---|
| the syncs' signatures and other Ed25519 checks | 12% | 27% |
| hash chains | 10% | under 1% |
| applying | 8% | under 3% |
| TLS handshakes with devices | 7% | 37% |
| the history index | 5% | under 3% |

The rest of the first column is mostly the engine, which has [since changed](ordering-digests.md). Small syncs are bound
by two curve operations that cannot be shared: every node checks the device's signature, and one node shakes hands with it. Both
have since been made cheaper: see [the cost of a sync](cost-of-a-sync.md).

A fresh sync is three round trips: TCP, TLS 1.3 and the request. Over a 50 ms link the median wait at ease is 196 ms. The handshake
offers X25519 alone. The post-quantum hybrid would add over a kilobyte each way to a sync of three, so recorded traffic has no
protection against a future quantum computer.
