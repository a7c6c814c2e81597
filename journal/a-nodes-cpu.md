# A node's CPU

## The problem

The aim was that a small sync, at 2,000 a second, should cost a node at most 0.7 of what it did at 8af5801a, and 0.4 if possible. For `all-at-once.json` at a tenth of its size the figures were 0.25 and 0.1.

We had expected the old small sync to cost 370 µs. It cost 690, since the lab now calls the browsers' port as a wallet does: a hybrid key exchange, an ECDSA certificate, three calls with a browser's headers, and a read.

Unless it says otherwise, each figure is from an otherwise idle 32-core AMD EPYC, which ran the lab and seven nodes 30 ms apart.

## The result

The two builds ran in turn, each with its own lab, and kept every promise. "After" is d07a930f with the changes to consensus up to b36a9f24. The first small pair, and the pair of all at once, were being profiled.

| | 8af5801a | After | Ratio |
|---|---|---|---|
| A small sync, µs (seeds 55201 to 55203) | 711, 687, 679 | 486, 451, 476 | 0.68, 0.66, 0.70 |
| its wait at p99, ms | 402, 401, 398 | 468, 464, 467 | worse, since blocks are fewer |
| All at once, s (seed 55202) | 113.6 | 29.1 | 0.256 |

So the first limit is barely met, the second barely missed, and neither aim is near. With only the first three changes in the table below, and the new server, a small sync cost 713, 693 and 596 µs against 731, 734 and 708.

## Where it went

These are profiled µs for each device, on each node, from one run each. The last seconds of a run are in no profile. "After" also has [fewer blocks and messages between peers](tempo.md), and devices that [come back less often](lobby.md), which are most of the first row's gain and much of the second's.

| | A small sync, before | After | All at once, before | After |
|---|---|---|---|---|
| Consensus, peers' links and the scheduler | 243 | 123 | 1,281 | 133 |
| Looking up news, receipts and the account | 24 | 25 | 1,531 | 360 |
| Checking queries and hand-ins, and co-signing | 65 | 48 | 170 | 175 |
| TLS handshakes | 84 | 74 | 290 | 85 |
| HTTP, sockets and admission | 80 | 53 | 261 | 83 |
| Devices' signatures, and unpacking | 46 | 37 | 155 | 128 |
| The hash chain | 3 | 1 | 534 | 132 |
| The index, checkpoints, and whatever is not listed | 12 | 12 | 497 | 128 |
| The ledger, the archive and outcomes | 21 | 16 | 183 | 44 |
| Garbage collection | 18 | 13 | 241 | 67 |

The small sync's handshake did not change, yet it fell by an eighth: all work is slower while the machine is fuller. So about that much of every row's gain is no gain in the code.

## Each change by itself

Each range is of three runs of a Go benchmark.

| Change | Before | After |
|---|---|---|
| A table of multiples for each node's key (`BenchmarkSignature`) | 35 to 37 µs a check | 21 |
| Batches of up to 256 signatures, cut by their work and not by the number of cores | 25 µs in a batch of 16; 24 in one of 64 | 20 to 21 |
| Padding the hash chain's blocks in place | 78 to 79 µs for 500 entries | 55 to 57 |
| Keeping the key that opens tails. `ecdh.NewPrivateKey` works out the public half each time. | 102 to 108 µs a hand-in | 51 to 52 |
| A sheet of balances from the generation being written, and not from the archive (`BenchmarkIndex`) | 336 to 378 ns a spend | 260 to 269 |
| Sorting a generation by reading it in order, and scattering the copies | 260 to 269 ns a spend | 223 to 230 |
| Serving calls without `http.Server`, on reused goroutines (`BenchmarkVisit`, both ends, X25519) | 808 to 840 µs a visit | 739 to 779 |
| The same with the hybrid key exchange, where noise hid any gain | 1,079 to 1,162 | 1,001 to 1,204 |
| [Packed entries](smaller-entries.md), which cost CPU here and save it in links, hashes and disks | 133 to 136 µs to verify 500 | 156 to 162 |

Three changes were not timed alone. In profiles from a busy machine, what they removed was: the lines that receipts are looked up into, 15% of a crowd's garbage; a queue built for a turn that was free, 4% of small syncs' garbage; and unpacking a sync twice at the door, 8 µs a device.

Four more came after the profiles above, in f05ae920. Hashing an entry's own bytes, and checking its reference eight bytes at a time, together took a packed sync from 189, 223 and 201 µs to 124, 191 and 127, on a busy machine.
The other two were not timed: fetching news from memory in batches, where the misses cost 33 µs a device, and telling the lobby of each account once a round, where the repeats cost 16.

The padded chain made a test of allocations fail under the race detector, which makes `sha256` allocate as it saves its state. That test now runs without the detector, with the same limit.

`http.Server` starts a goroutine for each request, to notice a caller who hangs up, and stops it again. Ours starts one only when a call has taken half a second. It also let us delete the hijacking and the false listener that waiting callers needed.
`http.ReadRequest` still parses every request. We weighed fasthttp, which would save the 7 µs of that parser too, but it never notices a caller who has gone.

## What did not work, or was left

- **Varints with no branch on their length** (a5834dd0). We guessed that mispredicted branches were why an entry takes 50 ns to read. On a busy machine the index took 471 to 570 ns a spend with it, and 507 to 559 without.
- **Huge pages for the heap.** The index took 569 and 602 ns with `madvise`, and 513 and 559 without. We did not check that the kernel gave any.
- **`GOGC=400`:** 728 µs a small sync against 596 in the run before, for twice the memory.
- **Two threads for a node in place of five:** 565 µs against 693, in one run each. Idle threads cost much to wake. A node could follow its load, but it would save only CPU that is idle anyway, and meet each crowd with too few threads.
- **X25519 alone on the browsers' port** would save some 25 µs a sync, or 5%. It would also take away the only protection that a member's history has from being recorded now and decrypted later, so the hybrid stays.
- **P-256 on the command line's port** saves about 50 µs a visit, at both ends together. Members do not use that port.

## What is left

A small sync now has no cost that is over a fifth of the whole. A fifth is arithmetic on Curve25519, and nearly a quarter is system calls. Two thirds of a handshake is key exchange and signing inside `crypto/tls`, which takes no other implementation.
The estimated roofline of 110 µs had no browser's handshake and no read in it. To come near 0.4, a sync would need fewer signatures (it has one of the device's on all seven nodes, and one query, three answers and two checks of those), or no handshake of its own.

## A second pass, for the returns after a rush

In the whole burst at d2daf9ed, a return cost the nodes 5.0 ms by profile. Its three look-ups took 2.4 ms, collecting their garbage 0.7, and handshakes 0.3. A look-up left some 120 KB of garbage, by our count from the code.

These changes were **not timed one by one**. The table gives the share of a node's time that each was aimed at, in that profile.

| Change | Aimed at |
|---|---|
| An answer is made in memory that is used again, and a node that only signs it keeps no body | most of 14% |
| The index says which receipts are confirmed, where it knows, and the ledger is asked about the rest | 3.5% |
| The tables of the latest generations stay in memory | 3.6% |
| A payer's name needs no row of its account | 2% |
| The account's own runs are read without copying, and the latest come from the index's memory | 4.6% |
| The uplink is probed only while its spare rate is in use; a short request for a signature has no goroutine | not seen apart |
| Huge pages for a heap of over 128 MiB | every miss of the cache |

We had twice dismissed huge pages. This time we checked that the kernel gave them. In two pairs of runs over 1 GiB, a miss took 530 and 589 ns without them, and 323 and 306 with them. Overlapped misses took 31 and 34 ns against 14 and 15.

Together they gained less than those shares suggest. [Against the reference](baseline.md#against-the-reference), a small sync fell from 0.68 to 0.63, and `all-at-once` stayed at 0.257, which still misses 0.25.
Those runs also have the changes to when devices read, and we did not separate the two. In the whole burst a node's CPU fell from 971 to 938 s, while devices came back 711,000 times in place of 206,000.

That run sent 49 KB between all nodes for each device, returns included. Spread over the burst's ten minutes, that is 19 Mbit/s of each node's line, where release 1.0.0 took about 40.

Three things were left. A block still takes four or five fsyncs: signing an outcome on the block log's word alone would make three, but a recovery counts on every confirmed block being in 2f+1 archives.
An update's account is still JSON, which costs a node 1% and the lab under 4%. And a receipt that is [over a million postings old](index-by-payee.md#wrong-guesses-and-what-is-left) still costs two seeks.
