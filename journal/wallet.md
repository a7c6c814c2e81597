# The wallet: one implementation, in 2.5 MB

A second implementation of the log in JavaScript would be a second place to fork it, so the wallet runs the Go packages
as WebAssembly. The risk was size: the first load may be 2.5 MB, and Go's runtime is not small.

| Program (`-s -w`, gzip -9) | MB |
|---|---|
| Runtime, JSON, Ed25519 and HPKE alone | 1.39 |
| with the go-qr library | 1.52 |
| with the gozxing library | 1.92 |
| The wallet: gozxing, our packages, and `fetch` called by hand | **2.27** |
| The wallet with `client/dial` (net/http, Connect, protobuf) | 4.52 |

So the browser's transport is eighty lines that speak Connect's JSON. With scripts and styles the first load is 2.35 MB, and
a test fails above 2.5. Little room is left. Brotli made the gozxing program 24% smaller, and is the next step if it is needed.

## Which QR library
We meant to take go-qr for its size. Each decoder then read 300 random codes of 400 characters, drawn sharp, and through a
simulated camera (rotated, blurred, noisy, and tilted so that one side is nearer):

| Read, of 300 | sharp | camera, square on | tilted up to 10% | up to 25% |
|---|---|---|---|---|
| go-qr | 300 | 300 | 6 | 0 |
| gozxing, plain reader | 292 | 295 | 274 | 180 |
| gozxing, reader for several codes | 300 | 299 | 264 | 191 |
| **gozxing, one and then the other** | 300 | 299 | 279 | 220 |

go-qr does not correct perspective, and nobody holds a phone square. The surprise was gozxing's plain reader failing on *sharp*
pictures, which our round-trip test found at its 29th text. Such a frame fails each time that it comes round, so
a receipt of three frames would have been unreadable from a picture about one time in thirteen. Hence both readers.

Frames hold 400 characters. At 10% tilt, frames of 240, 400 and 800 were read 292, 279 and 242 times, and at 25% 241, 220 and
125. A receipt with up to 10 unconfirmed payments before it is 3 frames, read in 1.1 s through Chromium's simulated camera;
one with 500 alike was 9 frames and 3.2 s. A missed frame costs a whole round. [A fountain code and another reader](scanning.md) later took the place of all this.

## Storage
Electing one tab as the writer blocks the others whenever the browser freezes that tab. Instead each operation takes a Web
Lock, as a process takes the folder's lock, and reads the list again if its head has moved. With the lock taken out on
purpose, two racing tabs still did not fork the log: a record is added under its number, and the second add fails.

Killing the browser cannot test durability, since the kernel still has the write. A separate test checks that the
transaction is `strict` and has completed before the write is reported. No power was cut.

## Speed
Saving never came near 200 ms: the median was 23 to 53 ms as the machine's load varied, and the worst of any run 166 ms. The
wait was in drawing the receipt, because every frame was encoded before the first was shown. With 500 unconfirmed payments
that took a median of 155 ms; drawing one frame at a time took 95 ms, and 52 ms on a quieter machine. (The first two
runs had load averages of about 200 and 140, so the gain is rough.)

## What we had not foreseen
- **A payer with signal loses the receipt.** The sync confirms the spend within a second, the device then cannot make its
  receipt, and the payee, who has no signal, is still scanning. The wallet keeps its last five receipts.
- **The demo could not pay.** An account's only device is granted all its credit, so the demo's command-line device left none
  for the wallet. It is now capped. A real member's second device meets the same until the first syncs, and the screen says so.
- **The order of steps.** Joining adds the device before it replaces the invitation's key, so that a full account leaves the
  invitation usable. Retiring gives up the device's place before its grant, or another tab could win a new grant in between.
- **The policy cannot list the nodes.** A wallet that was offline through a change of committee must reach nodes that its copy
  never heard of, so `connect-src` allows any HTTPS origin. The policy's work is done by `script-src` and Trusted Types.

Six defences were removed on purpose (the lock, strict writes, the count of records, the release's hashes, Trusted Types, and
the check of a confirmation's votes), and each made its test fail.

## Brotli

The rules for receipts, releases and settling took the first load to 2,497,753 bytes, even with inlining off outside the hot packages.
Browsers that accept Brotli, which over HTTPS is all of ours, now get 2,129,525. With gzip alone there is no room left.
