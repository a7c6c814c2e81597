# Settling a hundred million receipts

## The problem

After an outage each of 200,000 devices holds about 500 receipts. It asked f+1 nodes about them in JSON, handed in each missing one by
itself, and came back every 15 s. [A hundredth of the burst](receipts-in-the-lab.md#before-settling-was-redesigned) at the full rate took 325
connections and 1.1 MB a device, and a tenth collapsed. Four costs multiplied, and each needed a change of its own.

| `workloads/reconnect.json` at 333 devices a second | Wait, p99 | Informed, p99 | Connections; KB up | Handed in | Last settled, after the burst |
|---|---|---|---|---|---|
| Before: 2,000 devices | 6.3 s | 124 s | 325; 1,097 | 304,034 | not all after 120 s |
| 20,000, returning at 5,600 a second (`fda1838`, seeds 1 and 2) | 169, 127 ms | 270, 223 ms | 13.8, 11.9; 64, 55 | 3,217, 3,277 | 53, 37 s |
| The same, nodes 30 ms apart, one lying and one paused (seed 3) | 486 ms | 618 ms | 13.0; 54 | 4,884 | 36 s |
| 8,000, returning at 600 a second (`bc27c05`, seed 21), on a busy machine | 177 ms | 274 ms | 2.1; 11 | 850 | 22 s |
| The same, nodes 30 ms apart and two lying, one of them slow (seed 22) | 1,207 ms | 1,379 ms | 2.7; 13 | 1,007 | not all after 120 s |
| That again with the forecast mended, two runs at once (seeds 22 and 23) | 1,557, 1,554 ms | 2,064, 2,018 ms | 2.9, 2.9; 14, 14 | 973, 808 | 24, 23 s |

One 32-core machine holds the nodes and all devices; single runs. No promise was broken. The waits gained from QUIC too, which came at the same time.
A till with 20,000 real receipts (`workloads/full-till.json`) was informed in 0.75 s, over one connection.

## Who vouches for the answer

| Option | |
|---|---|
| The device asks f+1 nodes | Three connections for each visit, and five for a recent height. The budget is three in all. |
| A Merkle root of the state in each outcome | One node would do, but every spend would cost hashing on the serial path, and 500 paths are some 100 KB. Not built. |
| **One node asks f peers to sign** | Chosen. The same three lookups, and about 2 KB to each of two peers. |

We planned to send the question with the sync, and stream the answer after the confirmation. Sending it afterwards, on the same connection, costs
a round trip of `informed_ms`, and was better in every other way: the refill never waits for a till's upload, a hedged sync does not repeat it,
and the question can name the sync's height, so no signer needs a rule about staleness.

An update has two bits for each receipt, and one hash of the entries that paid. A mark of 16 bytes for each would be 12 KB more a device, over its two visits. But a thief
could guess entries against the hash, so a lost device gets no update. It takes the old path, with marks, as does any receipt that
is not simply paid. That left the rules about forks and bounces as they were.

## Finding an entry

`go test ./internal/store/history -run - -bench BenchmarkUpdate -spends 40000000`, side by side on a busy machine; µs of CPU.

| | 500 receipts | 200 lines of news | Memory, bytes a spend |
|---|---|---|---|
| Fetch the run from Pebble, and decode it | 19,782 | 3,868 | |
| Keep runs as they are encoded, with a place to start at every 16th entry (`fda1838`) | 673 | 699 | 8 |
| **Keep one word for each entry, and look in three short loops** | **56** | **530** | 9 |

We guessed that decoding was the cost, and that the second row would be 0.5 µs a receipt. On a node it was about 2: six reads that each missed the
processor's cache and waited for the last, behind a lock taken for each receipt. In short loops the misses overlap. A payment with a reference
fits no word, and costs its bytes and one more miss. News is now the larger part, since it scans each run for its payee.

A run is kept only once a payee asks about it, so a burst with no receipts costs no memory. A file mapped into memory would spare the garbage collector's slack, but is one more
thing to bring back after a power cut. Not built.

## When to hand in

A payee used to wait until a receipt was ten minutes old. After days without signal all of them are, so it handed in everything; and on a quiet day it asked forty times
where one hand-in would do. Age was the wrong question. It now hands in at once, unless the committee is in a **rush**.

| Who says that it is a rush | |
|---|---|
| The node that is asked | A liar says no, and a seventh of the devices hand in 250 receipts each. |
| The least, or the most, that three signers advise | The least lets a liar hurry everyone, and the most lets it hold them up. |
| **The ledger, from the spends that syncs have lately confirmed** | Chosen. It is in the signed answer, and is on by the eighth full log. |

A member could keep up a false rush, so a device waits for an hour at most. A device cannot know that its signal will be brief: its member can say
so, and one that lacks money for a payment hands in regardless.

A lost log is ordered whenever a payee brings a later receipt than any before it, which is about four times, and was 6.5 when they raced. The tail is sealed under the payer's
signature, so it cannot be trimmed. That is 0.1 hand-ins a device, and not worth a scheme to find the last payee first.

## When to come back

A device now [waits at its node](lobby.md). This section is about the two designs before that.

**A device picks a random time itself:** 42 to 70 s at first, and 60 to 100 s once the rush has lasted four minutes. While the signed rush flag is on, it then only submits.
The cap settles everything within two minutes of the rush's end. A first wait of 27 to 45 s doubled the load on small nodes within a minute. One that grew as fast as the rush lasted
sent the last of a sudden crowd away for too long, and broke `receipts_settle`.

This replaced a **forecast** by the node (last at 84d5379), which needed two visits in a ten-minute burst where this needs six. But 113 queries from one member could poison it and send every payee away for six minutes, and it had
been mended three times. The rest of this section describes it.

A node notes which payers it has been asked about in vain, and divides those still missing by the rate at which such payers have come. So nothing
knows that a burst lasts ten minutes. The advice is one node's, and the client bounds it: a liar can keep those who ask it from learning of their receipts for 15 minutes.

- **The first seconds.** A test that plays 200,000 payers to the forecast found devices sent away until six minutes after the end, on the evidence of a handful of arrivals.
  An uncertain forecast now has the device ask again about halfway, which costs 8% of them a third visit.
- **A stall looks like a trickle.** With a slow liar, and again after 25 s with no quorum, the checker found receipts unsettled two minutes after the burst.
  Payers had come in one lump and then not at all, and "halfway" was four minutes. No advice now looks ahead more than twelve times as long as the rush has lasted.
- **The return is a burst too.** We first let them back at 5,600 a second, to be done in 30 s. That filled the machine, and a device took 12 connections instead of 2.
  They now return at 600 a second, or within 65 s if that is too slow. At full scale that is 3,150 a second, and the last is due about 90 s after the burst.
  Payers who never come add 15 s of that, as the forecast cannot tell them from late ones.

Overload has [a page of its own](one-queue.md).

A returning device syncs again, though it has nothing to hand over. That gives it a refill that counts its income, and a fresh height.
