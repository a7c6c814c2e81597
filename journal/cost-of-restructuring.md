# What the restructuring, upgrades and dues cost

None of this work was to slow a sync. On a quiet machine, waits and CPU did not change. Three things are worse:

- A node needs [a little more memory](#memory).
- After a monthly charge, [some devices make a second request](#dues), so on small logs they are informed 92 ms later.
- [Shipped code grew](#shipped-lines), even in the restructuring.

## The runs

One 32-core virtual machine held seven nodes and the devices, with the checker on. The versions took turns, with a new seed for each turn. No spend was refused, and no promise was broken.
**Before** is 4c2d646. Times are p99, in ms. CPU is a node's mean for a sync, in µs, and memory is the largest node's peak, in MiB. Runs are listed in order.

    bin/tallyline-lab run workloads/burst.json --scale 0.06 --time-scale 0.025 --seed 9301 --dues 5,1.5

The machine shared its host. **Lost** is the share of their time that its processors waited for the host's, over a whole turn. The second set lost so much that its waits say nothing, so we ran a third, at a lower rate.

### First set: before, against 08a8262

Seeds 9101 to 9103. Lost: before 0, 7 and 9%; after 0, 7 and 3%.

| Workload; scale, time scale | | Wait | Informed | CPU | Memory |
|---|---|---|---|---|---|
| `reconnect`; 0.05, 0.015: 10,000 full logs in 9 s | Before | 237, 220, 225 | 363, 352, 358 | 5,081, 4,878, 5,061 | 423, 453, 439 |
| | After | 220, 269, 396 | 348, 394, 504 | 4,677, 5,127, 4,717 | 476, 474, 443 |
| `crowd`; 0.06, 0.05: 54,000 small logs in 15 s | Before | 217, 320, 1,299 | 267, 404, 1,313 | 392, 404, 388 | 239, 252, 254 |
| | After | 218, 292, 276 | 268, 312, 298 | 390, 424, 432 | 269, 273, 281 |

In `reconnect`, a spend took 9.8 to 10.2 µs before and 9.4 to 10.3 after, counting the 70 s until the last receipt settled. Its two slow runs after were in turns that lost time, and the lab itself ran 7 and 11 ms late in them.
That is the likely cause, but `reconnect` was not run again.

### Second set: before, against cb0d0d3 with the smaller device row

Seeds 9201 to 9205. Lost: before 22, 18, 9, 10 and 16%; after 19, 17, 11, 7 and 30%.

| Workload; scale, time scale | | Wait | Informed | CPU | Memory |
|---|---|---|---|---|---|
| `burst`; 0.1, 0.02: 20,000 full logs in 12 s | Before | 2,491, 701, 268, 305, 312 | 2,915, 735, 324, 377, 379 | 1,075, 1,010, 1,014, 1,076, 949 | 494, 494, 493, 505, 497 |
| | After | 1,159, 954, 326, 352, 1,402 | 1,466, 1,248, 391, 420, 1,835 | 1,191, 1,023, 1,047, 1,145, 922 | 528, 483, 515, 520, 508 |
| | With dues | 1,817, 479, 320, 300, 2,388 | 2,272, 523, 426, 394, 2,716 | 1,214, 1,069, 1,056, 1,053, 973 | 558, 514, 534, 546, 540 |
| `crowd`; 0.06, 0.05 | Before | 2,592, 1,164, 345, 288, 1,790 | 2,708, 1,197, 390, 354, 1,849 | 460, 456, 452, 462, 427 | 269, 251, 241, 256, 273 |
| | After | 723, 302, 259, 294, 4,041 | 741, 352, 303, 369, 5,317 | 459, 448, 447, 448, 436 | 275, 268, 268, 271, 308 |
| | With dues | 2,340, 418, 279, 230, 4,453 | 2,946, 576, 381, 376, 4,698 | 522, 457, 466, 430, 388 | 325, 283, 292, 278, 312 |

### Third set: the same versions, on a quiet host

Seeds 9301 to 9304. Lost: under 0.4%.

| Workload; scale, time scale | | Wait | Informed | CPU | Memory |
|---|---|---|---|---|---|
| `burst`; 0.06, 0.025: 12,000 full logs in 15 s | Before | 219, 221, 219, 223 | 307, 303, 305, 305 | 1,429, 1,219, 1,332, 1,299 | 381, 391, 386, 375 |
| | After | 221, 220, 223, 220 | 306, 306, 304, 304 | 1,326, 1,308, 1,258, 1,193 | 376, 363, 376, 407 |
| | With dues | 219, 217, 216, 228 | 307, 304, 301, 305 | 1,357, 1,310, 1,254, 1,274 | 395, 392, 402, 420 |
| `crowd`; 0.03, 0.05: 27,000 small logs in 15 s | Before | 214, 212, 213, 212 | 264, 262, 264, 263 | 622, 598, 629, 605 | 166, 165, 168, 170 |
| | After | 213, 213, 213, 213 | 264, 263, 264, 263 | 620, 621, 637, 619 | **186, 182, 181, 176** |
| | With dues | 215, 214, 214, 213 | **359, 356, 356, 355** | 681, 638, 615, 643 | 199, 194, 202, 203 |

Each spend of `burst` took 2.4 to 2.9 µs. Two profiled runs of `crowd`, on a machine far too busy to time, waited 3.7 s before and 3.3 s after.

## Memory

The ledger's rows grew: an account from 104 to 152 bytes, for dues, and a device from 248 to 264, for periods that can change. A node also keeps 131,072 earlier versions of each, and the garbage collector doubles a small heap.
That adds up to the 25 MiB or so that `crowd` gained.

At 264 bytes, a page of devices no longer fitted Go's 8 KiB block, and took 9,472 bytes. One flag only repeated the list of claims that were made good, and without it the row is 256 bytes.
By arithmetic, that saves 36 MB of the 60 MB that 900,000 devices had gained, in a node of 2.1 GiB. It was not run at that size, and in these slices it is too small to see. The rest is what the new rules must remember.

## Dues

The dues were 5.00 a month and 1.5% of sales, ordered half a second before time 0, with one month's charged at once. So the rate was new, which is [the dearest case](dues.md#what-it-costs).
At 38 blocks a second, the round of collection lasted about 2 s, and met a tenth of the third set's `burst`: enough to show in a p99. For 300,000 accounts it would last half a minute, and that was not run.

The burst's wait, its time until informed and its CPU did not change. A node took about 20 MiB more.

On small logs, devices were informed 92 ms later, and sent 6% more bytes. When grants already hold all but the 15% that is kept free, a monthly charge takes a little of that part.
The next device to sync is then asked to give back, which costs a second request, after its refill and before its read. A share of sales alone did not cause it.

As a trial we tolerated a shortfall of 1% of the credit, and the extra bytes went. We did not keep that: it hides 5.00 against the lab's limits of 10,000, but would not against a limit of 300.
A larger tolerance changes [how grants are sized](grant-sizing.md), and should be judged on refusals.

## Shipped lines

Go is `wc -l` of this module's files that `go list -deps` names for `tallyline`, `tallyline-node` and, with `GOOS=js GOARCH=wasm`, `web/cmd/wallet`. Each file counts once, and tests do not count.
The next column adds what only the console's WebAssembly links, and the third leaves blank lines and comments out of that. JavaScript is `web/static`, with its translations.

| | Go | With the console | Without comments | JavaScript |
|---|---|---|---|---|
| 84d5379, before the sync was rebuilt | 35,892 | 36,571 | 29,158 | 3,221 |
| 4c2d646, before the restructuring | 38,965 | 39,645 | 31,557 | 4,527 |
| 3d8dfff, after it | 40,039 | 40,762 | 32,212 | 4,508 |
| f859d76, with upgrades and bylaws | 41,056 | 41,801 | 33,021 | 4,651 |
| 93da225, with their last fixes, and dues | 41,958 | 42,767 | 33,809 | 4,780 |
| ff73953, with the inbox, reports and the audit | 44,191 | 45,255 | 35,912 | 5,035 |

The restructuring did not shrink the code. It grew by 1,074 lines, or 2.8%, which includes a few fixes to the wallet that landed among it.
