# One signature for a whole log, and a log that cannot forget

## What a spend may cost

After a regional outage 200,000 devices come back within ten minutes with 500 spends each. That is 167,000 spends a second,
but only 333 syncs. Measured beforehand, on one core of a shared machine:

| Way | A node's cost | Cores at that rate |
|---|---|---|
| A signature on every spend | 50 µs and 64 more bytes a spend | 8 |
| A hash chain, and one signature on the head of 500 | 215 ns and 6.9 bytes a spend | 0.04 |

CometBFT with one signed payment to a transaction held 12,000 a second as shipped and about 30,000 when tuned, so the first
way would not have carried the burst at all. Checking signatures in batches could save a small factor, and none of the
bytes; we did not try it. So a log is a hash chain, and a device signs only what leaves it. A spend's identity is its
place in the chain and never a signature, which also suits browsers that randomise theirs. A 500-spend sync is 3,085 bytes
(payees among 300,000, amounts up to 4.00, all within a second).

The price is that a spend proves nothing alone, so a receipt has to carry the entries before it ([receipts.md](receipts.md)).
And everyday trade, about two payments a member a day, gains little: there the fixed cost of a sync is what counts.

## Telling a torn write from damage

A device that forgets its last spend will sign another with that number, and be barred for a fork. So it may drop a write
that it never acknowledged, and nothing else.

| Option | |
|---|---|
| Checksummed records; drop a bad last one | The usual way. But a bit that rots in the last record, or a file cut at a record's edge, looks just like a torn write. |
| Write the whole state and rename, each time | Sound, but a till that keeps thousands of receipts would rewrite them all for each. |
| An embedded database | Most make the first option's choice in their own log, and none runs over IndexedDB. |
| **Records, and a synced mark that says where they end** | Two syncs a payment. All before the mark must be whole; all after it is ignored. |

Working through the crashes showed that *reading* must sync too. A process that is killed between its write and its sync
leaves a record that the next process can see, sign for, and then lose to a power cut. So a load writes the mark again and
syncs it and the folder.

The tests cut the power at every change to a disk that keeps any mixture of old bytes, new bytes and rubbish. We took out four
of the syncs, the truncation and the lock, one at a time, and they failed each time.

## A lock for each operation

Locking the folder for as long as a device is open is simpler, but then `tallyline pay` would wait for a `tallyline sync`
that is waiting for signal. So each operation locks, reloads if another process has written, and unlocks. The browser's tabs
use the same contract.

## Size

The lab holds 900,000 devices, so entries stay encoded, and running totals are kept at the log's two ends and not for each
entry. With storage in memory a device takes 2.1 KB, and 15 bytes for each unconfirmed spend, which it holds twice: once
itself and once in the storage. A spend with no receipt takes 370 ns. Reading entries back from the storage would about
halve the 15 bytes, and we judged that not worth a wider contract.

## What we got wrong

We wrote a check that a new grant is never smaller than the one in hand. Taking it out failed no test, and on reflection it
could not fire: an older grant's request is already closed, so the device cannot date it. We removed it.
