# The second measurements

These are all the runs made after the sync was rebuilt around [one queue](one-queue.md), with their limits and aims. [Performance](../docs/performance.md) has the summary.

The main test is [`reconnect.json`](../workloads/reconnect.json). Of 900,000 devices, 200,000 regain signal within ten minutes, on 50 ms links.
Each hands over 500 spends and settles about 500 receipts, by the wallet's own code. Another 5,000 payers never come back.
The **wait** is from regaining signal to holding a verified refill, over HTTPS, with three round trips as a browser has. A device is **informed** once it also knows its balance, and the fate of each
receipt whose payer has synced. Waits are p99.

Unless it says otherwise, each figure is a **single run** at 096a6aa, on seven 8-core virtual machines in three sites 30 ms apart, with TLS, fsync, [a long listen queue](../docs/operations.md) and
[the checker](../docs/promises.md) on. Their processors differ by up to a factor of two, and their network runs on their own cores. No promise was broken in any run on this page.
[The journal](one-queue.md) has the design, and the runs on the way to it.

## On separate machines

| | At 84d5379 | Limit | Aim | Measured |
|---|---|---|---|---|
| The whole burst: the wait; informed | 194; 454 ms, a tenth of it, over QUIC | 350 ms; 1 s | 270; 450 ms | **329; 557 ms**. A second run (dc2cc8b) gave **393**; 578 ms, which **misses the limit**. |
| The last of its 100 million receipts settled, after the burst | 85 s | 2 min | 30 s | **105 s**, both times |
| A device's connections, and bytes up | 2.1; 12 KB | 25 KB | | 6.0; **9.4 KB**. It comes back five times while the rush lasts. |
| A node's memory, while the checker reads it all | 3.7 GiB | 3 GiB | 1.5 GiB | **2.1 GiB** |
| The shortest time in which all can come, with a wait of 1 s or less | collapses at 60 s | 60 s | 20 s | **60 s**, at 499 ms (a50bf93). In 37.5 s the wait was 6.8 s. |
| All at once: the last device refilled; connections for each | | 60 s; 5 | 20 s; 3 | **30 s**; 5.7, which **misses the limit** |
| The same with a quarter of the devices, on nodes of 2 cores (dc2cc8b) | | | | 20 s; **4.1** |
| Most devices early: that quarter within five minutes, and half of it in the first 1.2 s (dc2cc8b) | 23 s and 46 connections, at full size | | | **10.9 s**; 7.4 connections, of which 4.7 are returns for receipts |
| 900,000 small logs in 60 s | never finishes | 2 s | 400 ms | **564 ms** |
| No quorum for 25 s, beside two liars: waits are normal again after (4c2d646) | never finishes | 15 s | 5 s | **About 13 s**. Those who came after 15 s waited 710 ms. At 096a6aa it took 18 s. |
| Nodes of 2 cores, 1,000 IOPS and 50 Mbit/s, a tenth of the burst at its full rate: two paused (a50bf93) | 440 ms, over QUIC | 1 s | | **670 ms** |
| The same with two liars that split and send junk (4c2d646); that are slow, hoard and fetch (dc2cc8b) | | 1 s | | 1,102; 1,374 ms, which **miss the limit** |

- **The second run of the whole burst** was near 330 ms for most of its length, with slow minutes in the middle. Its machines shared their hosts, and one node lost a sixth of its processors' time to others.
  That is the likely cause, but it is not shown. The medians were 292 and 302 ms.
  On one idle machine, with nodes 30 ms apart and 30 s of `burst.json`, c8d0624 and 4c2d646 took turns: each gave 336 or 337 ms in all three of its runs.
- **All at once** filled the ten machines that played the devices, which ran up to 8 s late. A first visit takes three connections and the return one. With twice as much of the lab for each device
  there were hardly more than those, so the rest are probably ones that the lab was too slow to use. That has not been tried at full size. Devices that had queued were informed only when they came back, the last after about 100 s.
- **Liars** cost a device that calls one first a second attempt, and everyone the rounds in which they propose. [The journal](one-queue.md#beside-two-liars) has what was tried. Nodes of one core were not measured.
- The runs marked dc2cc8b were built just before that commit was rebased, so they lack a few changes to money and ordering from the same hour.

### Offered more than they can do

50,000 full logs, on nodes of 2 cores so that the lab can outrun them. `make bench BENCH=curve` draws such a curve on one machine.

| Offered, a second | 1,663 | 2,608 | 5,215 | 10,409 | 26,071 |
|---|---|---|---|---|---|
| Refilled, a second | 1,472 | 1,853 | 1,976 | 2,103 | 2,172 |
| Share of the best rate | 68% | 85% | 91% | 97% | 100% |

So at 2, 5 and 12 times their best rate the nodes keep over 90% of it, where they kept 50 to 75%. They do worse while devices are still arriving, and fall behind from about 1,500 a second.

## Against earlier versions

One idle 32-core machine holds nodes and devices. Each version ran three times, in turn with the other and with new seeds. The first three rows are at 2c50c28, and the rest at 7920b92.

| Wait, ms | Then | Now |
|---|---|---|
| Against 84d5379: `reconnect.json`, 10,000 devices in 6 s | 6,631; 266; 291 | 365; 443; 334 |
| 54,000 small logs in 7.2 s | 40,566; 38,513; 44,903 | 432; 495; 817 |
| Small logs over 200 to 500 ms and 40 to 1,500 kbit/s | 1,061; 1,058; 1,066, with 10 KB up | 1,779; 1,782; 1,795, with 1.0 KB up |
| Against b47dd1c, which only submitted: `burst.json`, 20,000 devices in 12 s | 219; 270; 255 | 228; 276; 244 |
| The small logs | 230; 257; 287 | 261; 329; 325 |
| The slow links | 1,812; 1,833; 1,803 | 1,779; 1,799; 1,815 |

84d5379 was quicker when it kept up, by the two round trips that QUIC saved. A sync with no receipts costs a node 10 to 17% more CPU than at b47dd1c in a rush, and 30% more outside one, where it also reads.
In the same runs `bench/plain`, which orders one signed payment a transaction, took 46 to 52 µs of a node's CPU for each payment, and 470 bytes of disk. Tallyline took 1.8 µs, and keeps about 18 bytes.

## On one machine

These are single runs on a machine that was busy with other work, at commits shortly before 096a6aa.

| | |
|---|---|
| The wallet in Chromium, from cold, on a 300 ms link: refilled; informed of 50 receipts (medians of five) | 1,036; 1,402 ms |
| A till with 20,000 receipts: informed | 585 ms |
| An idle node's traffic | 148 MB a day |
| 20,000 full logs in 10 s, on lines of 20 Mbit/s: the last refilled | 23 s |
| The burst's rate on 50 Mbit/s, with two liars that flood, withhold and fetch: the wait | 1,714 ms |
| 100 syncs a second: undisturbed; with forged syncs, a looping device or endless replays at every node | 213; 381, 316, 229 ms |
| With slow connections or stalled uploads at every node | 880; 3,595 ms |

## Reading these figures

- **In a rush, devices now read less.** One with no receipts is informed by its confirmation alone, and only one sync in 16 reads news. 84d5379 read 200 lines every time, so being informed, bytes down and CPU are not like for like.
- **The lab no longer has each device with receipts submit twice,** as it did [by mistake](one-queue.md#wrong-guesses). The comparison on one machine gives 84d5379 the same change; the first table's column for it does not.
- **The lab's devices come back when they are told to.** A wallet that is hidden or closed may take a quarter of an hour, or until it is next opened.
- Receipts were drawn from a seed, which gives the nodes [the same traffic as real ones](receipts-in-the-lab.md#drawn-against-real-at-a-tenth-of-the-scale). Credit limits were ample, so no spend was refused;
  on realistic trade, [some are](grant-sizing.md#results).
- [Faults](fault-runs.md#thin-links-and-power-cuts-of-all-seven) has a power cut of all seven under a tenth of this burst. Partitions and lossy links were last measured with this burst [on the version before](the-real-reconnect.md). [The first measurements](first-measurements.md) have a hot vendor, restarts and larger committees.

To repeat a row, follow [Many machines](../docs/lab.md#many-machines). `make bench` runs the one-machine benchmarks.
