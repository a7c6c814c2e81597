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
| **10 unsynced** | 201 of 201 | 0.87, 0.80, 0.85 s | 1.22, 1.10, 1.25 s | 1.65 s | 1.5 s |
| The same, slowed | 201 of 201 | 1.42, 1.50, 1.30 s | 1.77, 2.15, 1.90 s | 2.83 s | 3 s |
| **500 unsynced** | 48 of 48 | 5.0, 5.2, 5.2 s | 6.3, 5.8, 5.8 s | 6.3 s | 8 s |
| The same, slowed | 48 of 48 | 5.9, 5.9, 5.7 s | 7.2, 7.7, 7.0 s | 7.7 s | |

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
| Before, with the payer's name | 1,184 |
| **Votes folded** by half-aggregation | **1,057** |
| In the QR codes, before and now | about 1,670 and 1,150 |

Folding costs 100 lines of cryptography for half a frame. We kept it because the payee checks exactly what it did, and names had used up the room under 1,200 bytes.
A payer that cannot fold may still send whole votes. The Merkle path, 387 bytes, stays: shorter hashes would let a lying node search for a collision.
One signature for the whole committee (BLS) would save 150 bytes more, but needs new keys and pairings in the wallet. Neither was built.

## Three browsers

Firefox opened the wallet only once, because the service worker's `clients.get()` waited for a worker that was waiting for it. Asking the request's referrer instead
would have seemed to work, but our headers blank it, so the console would have been given a wallet's older files.
WebKit's WebDriver keeps nothing on disk, so the test works its ordinary browser through the inspector. This is WebKit on Linux, and not Safari on an iPhone.
