# A process for each device

The brief has devices run as light processes, on up to 1,000 machines. For `reconnect.json` that is about 200 processes on each machine of one core and 4 GiB.
Such a run is dear by the minute, so it must be short, and must be judged even if a machine is lost. [Many machines](../docs/lab.md#many-machines) has the steps.

## Making the process light

A device's process was `tallyline-lab` itself, with a node and CometBFT linked in. Each also went through all 100 million payments to find its own receipts, which takes 7.6 s of a core.
Now it is `tallyline-lab-worker`, whose packages [a list](../cmd/testdata/tallyline-lab-worker.txt) holds, and the shard deals the receipts once for its machine. Devices that never act after time 0 share one process.

These are single runs on a busy machine: 200 devices, each with its own files, 500 spends and about 500 receipts. The figure is anonymous memory, in MiB, read from outside the process every few milliseconds.
It equalled the private dirty pages to within 0.1 at the median. Page tables add 0.1, and the 8 MiB of program that all share is left out.

| | After its sync: median; most | At its peak: median; most | CPU of all 200 in the timed part |
|---|---|---|---|
| The whole lab (the largest 200 of its 900 processes) | 8.7; 12.9 | 9.1; 12.9 | |
| A program of its own, without `net/rpc` or a library for `/proc` | 5.6; 7.7 | 5.6; 7.7 | 4.5 s |
| That, with `GOGC=25` | 4.3; 6.9 | 4.4; 7.0 | 5.1 s |
| That, handing memory back after each action | 3.0; 4.0 | 4.9; 7.2 | 4.6 s |
| **Both** | **3.0**; 3.7 | **4.2**; 7.0 | 5.2 s |
| Both, with `GOGC=10` | 3.0; 3.5 | 4.2; 6.9 | 5.9 s |

The aim was 4 MiB. That is met between syncs, and **missed during one**. A hot payee needs more: with some 24,000 receipts, 32 MiB at its peak and under 5 afterwards.
The hottest device of the full workload has about 29,500, and a machine has at most a few such. The report's own figures, which a process reads just after each action, agreed with these to 0.2 MiB.

## Keeping the run short

| Problem | Chosen | Not chosen |
|---|---|---|
| When is time 0? | `gather` says, once all shards are ready. | A time fixed beforehand is too early, or wastes minutes of every machine. |
| How do the records reach the checker? | Shards upload them to `gather`. They came to 65 MiB. | Copying a thousand files by hand. |
| A machine is lost. | `check --partial` judges the rest, and the missing devices' order, balances, limits and receipts. | Making up their traces from the seed, which would judge what nobody saw. |
| First syncs wait for the committee, and payments for the disk. | A device pays as soon as it has its own grant. | All finishing one event before any begins the next. |

## What went wrong

**Receipts from a machine that never started.** With one shard of ten absent from the start, 163,144 receipts never settled. Payees had drawn receipts from payers that had no grant, which no real payee would take.
The ledger rightly answered `ahead`, and they went on handing them in. Now `gather` calls the roll before receipts are drawn, and a shard that is absent then is left out.
The same run, in which another shard is killed in the burst, then broke no promise.

**An idle process oversleeps.** In the first rehearsal rounds began 100 ms late at p99, on machines that were nearly idle. Linux stretches a wait in `epoll` by a thousandth, up to 100 ms, and a device
sleeps for minutes. A long sleep now ends with a short one.

## The rehearsals

Twenty virtual machines: seven nodes in three sites 30 ms apart and the desk, with 2 cores each, and twelve shards with one. That is 12/992 of the workload, over its whole ten minutes: 2,420 processes, and 1,216,314 spends.
Two nodes lost power four minutes in, for a minute. In both runs every spend was confirmed, every receipt settled, and no promise was broken.

| | First | Second, with the short sleep |
|---|---|---|
| The wait: p50; p99; most | 324; 462; 687 ms | 285; 390; 484 ms |
| Informed: p50; p99 | 417; 574 ms | 383; 541 ms |
| `load_late_ms` | 100 | 2.0 |
| A device's own memory at the end: median; most | 3.4; 4.1 MiB | 3.4; 4.0 MiB |
| At its peak: median; p99; most | 4.6; 6.3; 11.3 MiB | 4.6; 6.4; 11.1 MiB |
| Set-up | 83 s | 84 s |

A shard's machine used 1.1 GiB in all. Its core was full during the set-up, in which each spend is fsynced twice, and under a tenth busy in the burst.
At four syncs a second the nodes see no rush, so payees handed their receipts in at once, and none came back. These runs say nothing of the committee under load.

So one more run timed the parts that grow. It had the whole population, with the burst in two minutes and no fault, on nodes of 8 cores, and its devices shared processes on six more such machines.

| | |
|---|---|
| Enrolling 900,000 devices | 8 s |
| Their first syncs, and 100 million spends in memory | 41 s |
| The wait, p99; informed; the last receipt settled | 393 ms; 614 ms; 90 s after the burst |
| The check, which found no promise broken | 86 s, and 7.8 GiB |

## The run on 1,000 machines has not been made

We tried once, at a74749e, and the machines could not be had. The plan is seven 8-core nodes in three sites, an 8-core desk and 992 one-core shards, with the commands of the rehearsal.
Two nodes lose power four minutes into the burst, for a minute. By the timings above it takes about half an hour, a third of it waiting for the machines to start.
The narrowest margin is the two minutes allowed for receipts to settle: runs with no power cut took 105 s.

All 200,000 processes have since [run on 50 larger machines](full-size.md#a-process-for-each-of-200000-devices).
