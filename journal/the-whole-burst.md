# The whole burst, with real payments

`workloads/reconnect.json --node-rtt 30ms --seed 640117` at 56d62ac4, on one machine with 32 cores and 125 GB. Other work was confined to four of those cores, at the lowest priority.
The build had [the honest lab](an-honest-lab.md), [the index by payee](index-by-payee.md) and [the lobby](lobby.md), but not the table of sales. **The run failed.**

## What we forecast

We scaled up a run of 16,000 devices, in which every promise held.

| | Forecast | Measured |
|---|---|---|
| Enrolment; preparing | 10 s; 110 s | 7 s; 111 s |
| Disk | 38 GB | about 40 GB |
| The lab's memory | 50 to 62 GB | 43 GB in the burst, and then its limit of about 60 |
| All nodes' memory | under 15 GB | 11 GB, and 1.6 GiB for the largest |
| The lab's CPU in the burst | 5 cores | from 5, rising to 12 |
| The last receipt, after the burst | 40 to 45 s | **not within 120 s** |

The wrong guess was that the end costs a fixed amount for each device. In the small run every device had a seat at its node, and the burst was too short for many to need new proof of the rush.

## The ten minutes

The nodes took syncs as fast as they came, each in a mean of 150 to 180 ms at its node, until the last seconds. A read took 32 to 38 ms throughout, so the cliff that had stopped the refills is gone.
But waiting is not free. The 118,000 seats were full after six minutes, and by the end the waiting devices' calls and proofs had brought the machine to some 25 busy cores.

## The returns

These are sums over the seven nodes, for intervals of 12 to 14 s.

| Seconds after the last round | Reads answered | Abandoned | Refused as busy | Syncs | Seated | A read, ms |
|---|---|---|---|---|---|---|
| -7 | 33,959 | 1 | 0 | 4,353 | 118,163 | 38 |
| 18 | 40,122 | 10,082 | 206 | 4,093 | 107,295 | 1,087 |
| 46 | 43,794 | 29,169 | 5,572 | 7,244 | 74,987 | 4,102 |
| 73 | 45,572 | 8,899 | 79 | 12,953 | 31,315 | 2,332 |
| 99 | 33,303 | 14,695 | 13,720 | 15,388 | 21,799 | 4,536 |
| 113 | 25,099 | 18,525 | 18,371 | 22,551 | 29,365 | 4,359 |

It was a collapse by congestion. No core was idle, and the nodes and the lab had about half each.

- The lobby was meant to let 3,600 devices read at once. Those with no seat, and those whose proof fell due, did not pass through it. From the lab's heap, we estimate that ten times as many were reading.
- Slow reads made devices turn to other nodes. Handshakes and dialling took 26% of the lab's time, and handshakes 19% of a node's.
- A device that gave a read up made a sync instead, which costs more.
- The open devices took the lab to its limit of memory, and collecting garbage then took 30% of its time.

At the deadline the lab crashed. A return that failed kept its appointment, and the device then waited for it with no client. So there is no report: the waits and the connections are not known,
and the record was never checked. The figures here are from the nodes' metrics, and from profiles of one node and one process of devices.

## What followed

The crash is fixed, and the lab may use two thirds of the machine's memory, where it had half. With the table of sales, a device that is put away with 500 receipts takes 38 KB, where it took about 65.
[The lobby's page](lobby.md) has the changes to how devices wait.

In the set-up, the lab deals out the receipts on one thread, and the machine waited 15 s for that. We left it.

## A quarter of it, old against new

`reconnect.json --scale 0.25 --node-rtt 30ms` on an idle 32-core machine, in three alternating runs of each commit, each with its own lab. These are medians, and measure all the changes together.

| | Last receipt | Connections | Wait, p99 | Informed, p99 | The largest node's CPU; memory |
|---|---|---|---|---|---|
| 8af5801a | 121.9 s | 3.50 | 584 ms | 808 ms | 396 s; 2,015 MB |
| f6ab11d4 | 25.7 s | 1.01 | 482 ms | 675 ms | 219 s; 943 MB |

The old build broke `receipts_settle` in two runs, and the new one broke nothing. But the new one handed in 40% more receipts.

## The second whole run

Seed 730291 at 7021b254, which has the lobby's pacing and the table of sales. Compilers had four of the cores, at the lowest priority. **Every promise held, and two targets were missed.**

| | Target | Measured |
|---|---|---|
| The wait; until informed (p99) | 600 ms; 1 s | **605 ms**; 805 ms |
| The last receipt | 30 s | **94.3 s** |
| Connections for each device | 3 | 2.82 |
| A node's memory | 3 GiB | 1.46 GiB |

A node took 1,120 s of CPU and 5.2 GiB of disk, and the devices 5,008 s and 52 GiB of memory.
