# A cheaper lab

On one machine of 32 cores, the lab took more CPU than all seven nodes: 700 s for a tenth of `federation.json`, and 3,400 s for the whole of `reconnect.json`. So it starved the nodes that it measured.
We aimed for half, with the same traffic and every answer still checked. **We reached about three quarters in both workloads.**

**Two of these changes were then taken out,** so the lab is dearer than these figures say. The lab's own TLS client shared its keys among devices, which is less than a wallet does, and [that had ruled one out before](the-last-receipt.md).
It is kept as [a patch](a-cheaper-lab-tls.patch), and devices resume through `crypto/tls`. Decoding the last account less often searched its stored JSON for a field's name, which a change of format would have broken silently.

## How it was measured

We had five cores of a busy machine, on which the same run varied by a third. So the old lab (a6f840cf) and the new ran at the same time, on the same cores, with `bench/settling.sh` and two workers each.
Nothing was run at the whole size. These are all such pairs, with the old lab first.

| Workload; scale; time scale | The lab's CPU, s | A node's CPU, s | Connections | Bytes up; down |
|---|---|---|---|---|
| Burst; 0.008; 0.08 | 27 and 19 | 10.2 and 10.1 | 1.76 and 1.77 | 29,013 and 28,413; 15,521 and 15,411 |
| The same, again | 26 and 19 | 10.0 and 10.0 | 1.72 and 1.74 | 28,070 and 28,911; 15,397 and 15,393 |
| Federation; 0.0012; 0.25 | 12 and 9 | 10.1 and 10.0 | 1.66 and 1.61 | 9,231 and 9,065; 11,224 and 11,049 |
| Federation, overloaded; 0.003; 0.06 | 32 and 28 | 10.2 and 10.4 | 3.23 and 3.88 | |
| Federation, overloaded; 0.002; 0.12 | 18 and 22 | 7.5 and 8.4 | 2.83 and 5.19 | |
| The same, again | 25 and 17 | 8.1 and 7.8 | 4.53 and 3.77 | |

The burst's first pair made more receipts beforehand than the lab now does. The first overloaded pair came before the last changes too.
Overloaded runs differ by chance in how many copies their devices send. For each connection, the new lab took 0.73, 0.67 and 0.82 of the old one's time.

## What each change gains

The times are one worker's, from the profiles of each workload's first pair. Each change is to functions of its own.

| Change | Before | After |
|---|---|---|
| A TLS client whose keys are made once, by `BenchmarkHandshake`, three times | 880 to 908 µs | 575 to 615 µs |
| Resuming on a return, by the same | 575 to 615 µs | 424 to 443 µs |
| Making receipts after time 0: in the burst; in the federation | 4.12; 1.01 s | 1.50; 0.46 s |
| Drawing with fewer allocations, as the set-up's payments show | 1.98 s | 1.61 s |
| Decoding the last account less often, in the burst | 0.41 s | 0.13 s |

Three changes share the third row, and we did not part them. Receipts are made beforehand, drawing is cheaper, and a client no longer reads a payer's first hand-in unless the last one's tail may fall short of it.
The dealing of receipts in the set-up now has eight threads. [The whole burst](the-whole-burst.md) waited 15 s for the one, but we have not timed the eight.

### TLS

Two fifths of a client's handshake went on making its keys, and `crypto/tls` cannot be given any. uTLS can, but its version 1.8.2 then makes the X25519 agreement twice, which costs much of the gain.
So the lab had a client of its own. It takes down one hello of `crypto/tls`, puts its process's keys in it, and sends that with fresh random numbers. A test holds its bytes each way equal to the library's.

It still makes the agreement, decapsulates, and checks the node's signature, which are four fifths of what is left. A secret key of 1 would make the first free, and the lab trusts no certificate anyway. We kept them, since a browser does them.

Headless Chromium resumed each of three later connections to a Go server, the last after 35 s, for calls from another origin with no credentials. So a device that comes back now resumes, if it comes to a node that it has met.
That spares the node a signature too. **A node's CPU can therefore be compared only between runs of the same lab.**

### Which receipts to make beforehand

A receipt of 500 entries takes about a millisecond to make, and the whole burst has a hundred million. A taker finds its entry missing if it comes before the payer, and before the takers of all later entries. The schedule says who does.
We first made all of those, which is 5.8 for each payer. In a fiftieth of the burst, 12,471 receipts were needed, and these shares of each kind:

| Entries after it in the log | Its taker comes first | Second | Third |
|---|---|---|---|
| 0 | 93% | | |
| 1 | 80% | 17% | |
| 2 or 3 | 68% | 26% | 6% |
| 4 to 7 | 47% | 30% | 14% |
| 8 to 15 | 31% | 22% | 16% |
| 16 to 31 | 15% | 11% | 9% |
| 32 to 63 | 6% | 4% | 4% |

A device with little room hands in its highest numbers, and others bring the rest meanwhile. So the lab makes a first taker's among the last 16 entries, and a second's among the last 4.
That is 2.9 for each payer, and covers half of what is needed. By our reckoning, the whole burst then has 580,000 of them in 3 GB, and they add about 11 s to its set-up.
In an overloaded federation, wider rules covered only a quarter to a third. There a device packs whole rounds that the node then passes over.

## What failed, and what is left

- **A receipt's number for the stewards** is hashed for every receipt that a sync asks about. Leaving it out would save about 2%, but a question would then differ from the listed receipt, and tests hold them equal.
- **A device's table** is now a quarter of the burst's time. It takes about 5 µs to list and settle a receipt, spread evenly over searching, decoding and deleting.
- **System calls** are a tenth of the federation's time. Nearly all of that is connecting, writing and closing, which on one machine includes the kernel's work for the node. We left `lab/link` alone.
- **The check** reads 200 statements from each node in turn, which takes about 7 s however small the burst. We left that too.
