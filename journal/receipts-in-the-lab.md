# Receipts in the lab

The lab's devices used to hand over their logs and hang up. A wallet also holds a receipt for each payment made to it, settles
those, and reads its account. A trial that did all that was far slower than our headline, so the lab had been measuring the
easy part. Its `sync` is now `client.Reconnect`, the one function that the wallet and the command line call too.

The burst leaves 100 million receipts with 200,000 devices, and payer and payee are seldom in one process, or on one machine.

| Option | |
|---|---|
| Real receipts, carried between processes | 135 s of 32 cores for 10 million, and some 1.7 KB each to keep, so 170 GB for the burst. Kept as `--real-receipts`, and for workloads that pay in their timed part. |
| Shards exchange files of receipts | The same bytes, and shards would have to wait for each other. Not built. |
| Write hand-ins with `protocol` alone | A second implementation of the device's log, to be changed with every format. Not built. |
| **Payees draw their receipts from the seed; a copy of the payer signs one when it is handed in** | Chosen. 41 s for 100 million. |

A device that holds receipts is closed between syncs, and only its storage is kept. Open, each receipt is an object that the
garbage collector visits again and again.

## Why the device still has two hooks for the lab

Drawing needs `KeepUnseen` and `Config.Recall` in package `device`, which nothing shipped calls. We tried twice to do without them.

- **Real receipts.** Making and checking one took 460 to 485 µs of CPU, and keeping it 1,034 bytes (three runs of 500 from one payer). A drawn one took 1 to 5 µs and 78 bytes.
  For the burst that is 13 core-hours and 100 GB, against a few minutes and 8 GB.
- **A storage of the lab's own that makes up the records.** It would copy the device's private format. It could not sign lazily either: a device reads all of its receipts before the committee says which are missing. Not built.

## The checker cannot name them all

A list of 100 million receipts would be most of a gigabyte. So payers mark the runs of spends that had receipts, and payees add up
fingerprints of those that they call confirmed, and list only the rest. For each account the two sides must agree exactly, which
judges every receipt. Sums cannot say *when*, so each sync also names two receipts that it confirmed and two that still wait:
the first must have been in the history by then, and the second must not have been when the device was refilled. That is what
keeps `informed_ms` honest.

## Drawn against real, at a tenth of the scale

`workloads/reconnect.json --scale 0.1 --time-scale 0.1 --seed 52817` at d4a084e: 20,000 devices and 10,049,938 receipts, at the full rate.
One idle 32-core machine holds the nodes and all devices. These are single runs, drawn first. Every receipt settled, and no promise was broken.

| | Drawn | Real |
|---|---|---|
| Wait: p50, p99 | 194, 305 ms | 194, 238 ms |
| Informed: p50, p99 | 251, 409 ms | 251, 357 ms |
| A device's connections, bytes up and bytes down | 2.15; 6,521; 12,146 | 2.15; 6,530; 12,205 |
| Handed in; the last settled, after the burst | 2,039; 81 s | 2,067; 81 s |
| A node's CPU, and its memory at most | 121 to 126 s; 697 MiB | 115 to 120 s; 718 MiB |
| The lab's memory at most, and the whole run | 6.7 GiB; 161 s | 62 GiB; 305 s |

The nodes get the same traffic from both. The tails differ, in real receipts' favour, and one run of each cannot say whether that is chance. So drawing does not flatter the system.

## Before settling was redesigned

`workloads/reconnect.json` at commit `b477a5d`. One idle 32-core machine holds the seven nodes and all devices; single runs.
The burst's rate is 333 devices a second.

| Devices | Receipts | Wait, p50 / p99 | Informed, p50 / p99 | Connections; KB up | Handed in | Last settled, after the last round |
|---|---|---|---|---|---|---|
| 1,000 in 60 s | drawn | 175 / 233 ms | 1.5 / 4.8 s | 9.3; 87 | 15,676 | 1.3 s |
| | real | 182 / 255 ms | 1.5 / 5.3 s | 9.4; 88 | 16,326 | 1.3 s |
| 2,000 in 6 s | drawn | 1.7 / 6.3 s | 87 / 124 s | 325; 1,097 | 304,034 | 0.7% not after 120 s |
| | real | 1.2 / 3.4 s | 77 / 97 s | 284; 1,017 | 323,766 | 94 s |
| 20,000 in 60 s | real | 11 s / never | never | 652; 156 | | 78% not after 120 s, and 1,101 devices never refilled |

With cores to spare, the nodes get the same from drawn receipts as from real ones. When the machine is full, drawn ones are
worse: a hand-in costs the lab a signature and a sealed box, and there were 300,000 of them (1,083 s of the lab's CPU, against 742).
That cost is in `informed_ms`, and goes as hand-ins do. The last row is a collapse of the lab as much as of the nodes: it ran 5 s
late, at its limit of memory.

To see whether the lab itself bears the full size, we replaced the burst's `sync` by `surrender`, in 60 s, which left the receipts to
the closing syncs. Set-up took 76 s, and the check of 100 million spends 63 s. The devices' processes took 60 GiB, which is all that they allow
themselves; we did not measure how little would do. The nodes settled 8.7 million receipts in the two minutes.

## What the new checks found

[Three promises](../docs/promises.md) came with the receipts: no signal costs no credit, confirmed means paid, and nobody pays twice.
In the first twelve soaks with wrong clocks, two seeds failed.

- A device whose clock was set between its request and the answer gave the renewed grant the old one's date, and so lost up to
  a lifetime of it. The answer now dates such a grant.
- The checker was wrong about the other. It took a give-back for forged because the device had never sent it: a payee had handed
  it in, inside a receipt. It now allows one that comes before a receipt, and is no more than the device was advised.
