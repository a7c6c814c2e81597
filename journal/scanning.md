# Scans that finish

## The problem

A reviewer made sales with a simulated camera at 12° of tilt, and 4 of 17 stalled after the payer had paid. A receipt was cut into
frames that were all needed, and a frame that the reader could not manage failed each time that it came round. With 500 unsynced
payments it was 36 frames, and 13 s at best.

So we first built a trial. `internal/qr/film` makes the video of a hand-held phone: 1280 by 960 at 30 pictures a second, with 5° to 25° of tilt, any
turn, blur, grain, clutter, a moving spot of glare, and pictures torn between two frames. A third of the screen's frames are spoilt in every picture of them.
`BenchmarkScan` plays it to Chromium as its camera, and times the till from showing its request until it says that the payment is good.
Receipts are padded to their length in a rush. To slow the phone it stops the renderer's process for five parts in six; work in the worker then took 7 to 10 times as long.

| Three runs, each with new scenes | Finished | Median of each run | p95 of each run | Slowest | Target |
|---|---|---|---|---|---|
| The fountain with gozxing, 10 unsynced | 45 of 48 | 1.34, 1.01, 0.94 s | stalled in each | | |
| 10 unsynced, with [folded votes](#the-receipt) (d8c41bf) | 201 of 201 | 0.91, 0.87, 0.91 s | 1.27, 1.29, 1.29 s | 1.57 s | |
| The same, slowed | 201 of 201 | 1.40, 1.41, 1.60 s | 2.08, 1.81, 2.09 s | 2.35 s | |
| **10 unsynced** | 201 of 201 | 0.83, 0.86, 0.79 s | 1.20, 1.21, 1.31 s | 1.50 s | 1.5 s |
| The same, slowed | 201 of 201 | 1.63, 1.46, 1.44 s | 2.28, 2.03, 2.19 s | 2.77 s | 3 s |
| **500 unsynced** | 201 of 201 | 5.4, 5.2, 5.3 s | 6.1, 6.3, 6.2 s | 6.8 s | 8 s |
| The same, slowed | 201 of 201 | 6.5, 6.5, 6.4 s | 7.7, 7.6, 7.9 s | 9.4 s | |

These ran on an otherwise idle 32-core server, with up to twelve tills at once. The first row was timed on the plain scanning screen.
The payer's scan of the request is not in these times; it is the same path, with fewer frames. A slowed payer still shows 12.0 frames a second (`BenchmarkFrames`).
**No phone or real camera was tried**, and a real camera also takes time to open and to focus.

## The frames

| Option | Frames needed, for *k* parts | Note |
|---|---|---|
| Numbered parts, as before | each of the *k*; a loss costs a whole round | |
| Sums of random parts, as in BC-UR | *k* + 1.6 on average, at best | not built: a third more for the usual receipt |
| **Reed-Solomon, each frame a point on one polynomial** | any *k* | it repeats after 256 frames, which is 21 s |

The old frames held base64 as bytes, which wasted a quarter of each. Raw bytes would waste nothing, but a browser's own detector returns only text. Digits waste 1%.
Frames change 12 times a second, not 3. Much faster, and a camera's rolling shutter could tear every picture of a frame; that is reckoned, not measured.

## The reader

We hoped that the fountain would be enough, since a reader then needs only some of the frames. It was not (commit 353f708): gozxing fails by scene and not by frame,
and in some scenes it reads nothing.

| Pictures read | gozxing | zxing-cpp (zxing-wasm 3.1.9) | **Our locator** |
|---|---|---|---|
| 120 from our film, with seeds not used in tuning | 76 | 120 | 119 |
| 120 made by ImageMagick: up to 30°, smaller codes, a bent lens, motion, JPEG | 80 | 120 | 120 |
| 35 real photographs, from gozxing's tests | 32 | 35 | 34 |
| 40 from our film at 40° of tilt | 15 | | 39 |
| Time for a picture, not in a browser | 6.3 ms | | 2.3 ms |
| First load | 2.13 MB | | 1.71 MB |

zxing-cpp is the best reader. It lost because it is C++: building the wallet would need npm or Emscripten, or else we would keep a compiled file of 416 KB, gzipped, in the tree.
What gozxing lacked was only the finding of the squares, so we wrote that, in 300 lines, and 140 more that turn them into text. The layout of a symbol comes from `rsc.io/qr`, and the error correction still from gozxing.

- The finders' sizes give the perspective, and the alignment pattern then corrects it.
- Each square is judged against its neighbours, and not by one threshold for a block of pixels.
- The first version read 455 of 480 filmed pictures, and missed those with strong glare. Looking again for a missing finder, against a smaller surrounding, read all 480.

It does not read mirrored or inverted codes, nor kinds of content that Tallyline never writes. It assumes a flat code; crumpled paper was not tried.
The photograph that it missed has a solid black band across half of the code.

**The reader was not the last bottleneck.** With it, a slowed phone still finished only 1 of 4 long receipts in 20 s, on a very busy machine. Each picture was turned into colours
on a canvas, read back, and turned into grey. The wallet now copies the camera's own plane of brightness where it can. The slowest of three then took 5.9 s, on a quieter machine, so that gain is rough.

The browser's own detector is asked first, and ours whenever that finds nothing, since Android's depends on a service that a phone may lack.
No browser here has one, so **that path has run only against a stand-in**.

## The receipt

| With ten earlier payments and a grant from a full block | Bytes |
|---|---|
| **Whole votes, with the payer's name** | **1,185** |
| Votes folded by half-aggregation (added in 7da5c00, still there in d8c41bf) | 1,057 |
| Inside the QR codes, computed: with the old frames, and now | about 1,670 and 1,290 |

Folding cost 100 lines of hand-written cryptography, which nobody had attacked, for half a frame. Timed in turn on the same machine, scans without it are no slower, or about 0.2 s slower
at p95 on a slowed processor, so we removed it. The receipt's own bytes are therefore no fewer than before, and in this worst case a name over about 25 bytes takes it past 1,200; it still works.
The Merkle path, 387 bytes, stays: shorter hashes would let a lying node search for a collision.
One signature for the whole committee (BLS) would save 150 bytes more, but needs new keys and pairings in the wallet. That was not built either.

## Three browsers

Firefox opened the wallet only once, because the service worker's `clients.get()` waited for a worker that was waiting for it. Asking the request's referrer instead
would have seemed to work, but our headers blank it, so the console would have been given a wallet's older files.
WebKit's WebDriver keeps nothing on disk, so the test works its ordinary browser through the inspector. This is WebKit on Linux, and not Safari on an iPhone.
