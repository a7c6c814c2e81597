# Bugs that tests found

## A restarting node panicked when a peer asked for its blocks
Found by the end-to-end test that kills three nodes and starts them together: 5 runs of 8 failed. A node that had
caught up from the archive closed and emptied the engine's block store while it was answering another returning node
from it, and CometBFT panics on a closed store. Answers now hold a lock that closing and emptying wait for.

## Two menders of one archive volume spoiled each other
Found by reading how the node uses the store, then shown by a test. At start-up the replay and the scrubber can meet the
same damage, and both wrote the same draft file: one could put the other's half-written volume in place, or remove its
draft and so stop the node. Mending now takes a lock.

## A failed fsync of the index's folder ended the process with a panic
Found by the test that fails each fsync in turn. Pebble panics there, calls `Fatalf` if its manifest cannot be written,
and retries a flush on a full disk for ever. All three now fail the store, which stops the node with the disk's error.

## No web certificate came from an ACME authority
Found by pointing a node at Let's Encrypt's test server, Pebble (by hand; it is not in `make test`). Go's client looks for
the order's URL in a reply where the standard does not require it. `internal/webcert` now remembers the URL.

## One sharp QR code in forty could not be read
Found by the test that draws random texts and reads them back. The decoder's plain reader fails on some symbols every time,
so a receipt with such a frame never arrived from a picture. A second reader now tries each likely set of corner marks.

## The proof of a fork showed only one branch
Found by the console's browser test, which wanted both payments on the screen. When a fork met the ledger at the device's
tip, the proof held only the later command, which proves nothing by itself. A node now adds the archived command that
it contradicts.

## A device's log with a wild starting time panicked the next sync
Found by fuzzing the device's records. An entry's time is stored as a step from the one before, and the first one's starting
point was not checked, so the device wrote an entry that it could not read back. The checksums would have to be right as well
for this to happen on a disk. It is now `corrupt_log`.

## Receipts on a device that was reported lost never settled
Found while building the wallet. Settling began by reading the account, which a lost device may not do, so it never got as far
as handing anything in. It now hands in regardless, and goes by the verdicts.

## Clients buried a stalled committee, and two liars could flood it to a stop
Both found by the lab: see [hedging.md](hedging.md) and [liars.md](liars.md).

## A crowd of handshakes stopped the committee from making blocks
Found by the lab's burst at once: no block for 12 s, though every queue was within its bound. See [overload.md](overload.md).

## After a failed sync, an expired device gave the wrong reason
Found by the wallet's expiry test on a busy machine, when a background sync fell between the expiry and the payment.
Preparing a sync surrenders an expired grant, so with no signal the device then said `over_grant` and "no grant". It now
keeps the old deadline, and says `grant_expired` until the committee has answered.

## The lab picked ports that the kernel also gave out
Found by four soak seeds in 204, on machines whose outgoing connections take ports from 16384 up: a node could not
listen, and one run waited two minutes for it. Local committees now pick their ports below 16384.

## The checker took a lawful advance for an early reclaim
Found by two soak seeds. The hold was a grant whose reply had been cut off; [checker.md](checker.md) has the story. The
same kept records passed once the checker was mended.
