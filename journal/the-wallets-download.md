# The wallet's download, and syncing while it is closed

## The problem

The wallet's program is 12.1 MB of WebAssembly, and 2.4 MB compressed. On a line of 2 Mbit/s that dropped after each 1.2 MB, six tries carried it over twice, and it never opened, since each try began from nothing. An update had the same fault, because the service worker fetched a release all or nothing.
The first load was also 18 kB under its limit of 2.5 MB, so nearly any feature would have broken that.

## Going on after a break

| Option | Bytes on a good line | Why not |
|---|---|---|
| Range requests on the plain file | 2.36 MB | What follows a break comes uncompressed, at five times the size. |
| Range requests on the `.gz`, unpacked in the page | 2.83 MB | It is over the limit, and not every browser can unpack Brotli in a script. |
| Always in pieces of 1 MiB | 2.39 MB at level 9 | A piece is 200 kB, which no spell of six seconds at 56 kbit/s carries. |
| Always in pieces of 128 KiB | 2.52 MB at level 9 | It is over the limit. |
| **The whole file first, and pieces of 64 KiB after a break** | as before | Chosen. |

The browser unpacks the whole file as it arrives, so what has arrived can be kept as pieces, and the rest asked for by number. That needs nothing of the host but static files. One hash covers the whole, so a site that changes in the middle costs a new start, and never a wrong program. The page's worker and the service worker share the pieces, so the offline copy asks for nothing again.
At first every download wrote its pieces. A test of a full disk then failed once, since they took the room that the wallet needed, so they are now written only after a break or after 15 s. A quick download reaches the service worker through the browser's own cache.
The price is that the first load compiles the program after it has arrived, and no longer while it arrives.

On the line above, the wallet now opens in the third spell, with no button pressed.

## Room

| Brotli's level | The program | Time |
|---|---|---|
| 6 | 2,358,585 | 1.4 s |
| 7 | 2,334,337 | 2.7 s |
| 9 | 2,309,170 | 5.3 s |
| 10 | 2,090,026 | 27 s |

`tallyline-node site` now uses level 10, since members fetch what it writes. The demo's server stays at 6, since it serves only its own machine. The test of the first load used to measure the demo's server. It now measures the written site, against the same limit, and gave 2,215,857 bytes.
We looked for code to drop instead. The largest part that the wallet never uses is the NIST curves, at over 70 kB compressed, but `crypto/hpke` links them whatever curve is asked for.

## Background Sync

A closed wallet must run its Go program inside the service worker, which cannot import modules as it runs.

| Option | Why not |
|---|---|
| Make the service worker a module | Browsers that have an earlier release fetch the update as a plain script, and would never take it. |
| A second service worker, as a module | It updates by itself, so it could run one release's scripts with another's program. |
| Keep a signed sync for a small script to send | The answer could not be applied, so the device would have no refill. |
| **Join the modules into one script when building, with esbuild** | Chosen. It adds 28 kB before compression, and the storage code is written once. |

To the storage, the service worker is one more tab. A wallet with a lock is never synced in this way, since its records cannot be read.

## One test was changed

`TestLong_AWalletSaysThatItOpensWithNoSignalOnlyWhileItDoes` deleted one file of the offline copy, and lost the requests for another. That kept the copy broken only because mending fetched every file. Mending now fetches just what is missing, so the test deletes the file whose requests it loses.
