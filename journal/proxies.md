# Machines in front

## The problem

A node paced `accept`, and knew a caller by its socket. Behind nginx with a pool of connections, a full node that should let in 15 syncs a second let in 1,520, and all callers had one address ([bug 3640](bugs/3640-a-proxy-got-past-the-pace.md)).
TLS and TCP were about a quarter of a node's time in the federation, and an operator had no safe way to move them elsewhere.

## Where to pace

| Option | |
|---|---|
| Pace every request | Not built. Reads and hand-ins would take refills' turns, and a stranger could fill the line. |
| Pace submits and visits in the API | Not built. The API cannot tell a refill from a hand-in, a replay or a forgery. |
| Pace only commands, and accept freely | Not built. A crowd that calls the node itself would cost a handshake and an upload each before it waited, where the kernel's queue costs nothing. |
| **Each command that adds to the load passes once** | Chosen. A new caller passes at `accept`, and has a ticket for one command. Any other command waits in a line, once its key is proved, and senders take turns there. |

The kernel's queue cannot tell a refill from a read. So a caller whose request proves a key and uses no ticket gives it back, and the next is accepted at once.
In virtual time, at a gap of 64 ms, a refill behind 500 readers gets in within 30 gaps, where it would have taken 500. It still waits for their handshakes, if the node is short of CPU. Only behind a proxy does it wait for no reader at all.

A command that has waited is looked up in the ledger again, since its device may have had a copy confirmed by another node.

**The first line was a convoy.** One command at a time slept for its gap and then woke the next. On a busy node that is one refill for each round of the scheduler, while reads pass freely.
`BenchmarkLine` has a gap of 0.1 ms and 200 goroutines that hash, on four cores that a lab run also used:

| Commands that may hold a turn | ms for each refill, three runs |
|---|---|
| 1 | 9.3, 12.9, 14.8 |
| Those due within 10 ms, up to 32 | 1.3, 0.84, 0.79 |
| **The same, up to 128** (run afterwards, and not in turn) | 0.66, 0.49, 0.25 |

## Who the caller is

| Option | |
|---|---|
| The PROXY protocol | It names one caller for each connection, so there could be no pool. |
| `X-Forwarded-For` from trusted addresses, on the web port | A proxy's new connections would wait in the paced queue behind strangers. The hop would be plain HTTP, unless the operator kept a second certificate. |
| **The same header, on a port of its own** | Chosen. The port always speaks TLS, with a certificate that is made from the node's key and never expires. It hangs up on anybody who is not trusted. |

The node believes only the header's last entry, and refuses a request with none, so a proxy that was not told to set it fails at once. The node cannot detect a forgery that such a proxy passes on.
Each request comes through the door as a new caller, so all the door's rules hold unchanged. One that has no place gets a 503, and the connection stays, or each refusal would cost a handshake.
Requests that prove no key are counted by address, since a caller has no connection of its own. Only their replies wait, so a flood does not hold up a refill from the same address.

## What a proxy takes off a node

`federation.json --nodes 4 --scale 0.002 --time-scale 0.14`, with nodes, proxies and devices on four cores of a busy machine. Each run had 2,024 timed syncs and broke no promise. The four were run in turn, three times, before the line's convoy was mended. The lab's devices did not resume.

| In front | Key exchange | A node's µs for a device | Its proxy's | Informed, p99, s |
|---|---|---|---|---|
| Nothing | X25519MLKEM768 | 4,321, 3,934, 4,387 | | 1.9, 2.1, 1.9 |
| nginx 1.22, OpenSSL 3.0 | X25519 | 4,150, 3,840, 4,137 | 597, 533, 595 | 1.9, 1.9, 1.9 |
| HAProxy 2.6, OpenSSL 3.0 | X25519 | 4,145, 4,086, 4,002 | 700, 689, 701 | 2.0, 1.9, 2.0 |
| nginx 1.31, OpenSSL 3.6 | X25519MLKEM768 | 3,613, 3,960, 4,064 | 486, 521, 506 | 1.9, 1.9, 2.0 |

The means fall by 140 to 340 µs, which is no more than the runs differ by. At this rate most of a node's time goes on small blocks. A proxy spends more than it saves, so it pays only on another machine.

With more devices at once, each makes more connections, and a node saves more. These runs are at `--scale 0.003`, and all were short of CPU. Where there are two, the second came after the convoy was mended.

| In front | `--time-scale 0.1`: node's µs; informed, p99 | `--time-scale 0.04`, and all four nodes on one core |
|---|---|---|
| Nothing, before this work | | 2,808; 9.5 s |
| Nothing | 3,745; 5.2 s | 2,771; 7.5 s, and 2,434; 4.4 s |
| nginx 1.22 | 3,062; 8.0 s | 2,063; 6.3 s, and 2,286; 7.3 s |
| HAProxy 2.6 | 2,973; 8.8 s | 3,179; 23.9 s, and 2,891; 20.8 s |
| nginx 1.31 | 3,054; 7.1 s | |

**A proxy that is short of CPU makes things worse.** In the last column HAProxy shared three cores with the devices. In another such run, which was stopped early, it finished only 40 to 120 handshakes a second.
Requests stayed in it for longer, so it opened more connections to the node, 1,137 for 2,626 requests, and each of those cost it another handshake. It has not been run with cores of its own.

## The node's own connections

Profiles of four nodes, for 28 s of `--scale 0.003 --time-scale 0.15`, put 4.8 s of 42.4 in devices' connections.

| | Share of that |
|---|---|
| ML-KEM and X25519 | 36% |
| Signing the handshake | 10% |
| The rest of the handshake, with its system calls | 27% |
| Reading and writing requests, and closing | 20% |
| Accepting, with the door's options | 7% |

A connection makes about 26 system calls, and all of them together are 16% of its cost. Letting sockets inherit an option, and reading the greeting in one call, would save two or three of the cheapest, so neither was built.
`crypto/tls` takes no other key exchange than its own. So nothing was gained here: what is left is to make fewer connections, and to resume them, which saves the signature and the certificate.
Chromium already resumes at a node, and keeps the hybrid exchange when it does; `TestLong_ChromiumResumesItsSessionAndKeepsTheHybridKeyExchange` now holds that. A node forgets its tickets' keys when it restarts.
