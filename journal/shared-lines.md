# Shared lines: hold what was uploaded, and pace devices by the queue

Pacing by the line's queue has since given way to [one measure of load](one-queue.md), which does better on the same test.

## The problem

Seven nodes with 20 Mbit/s each way, for peers and devices together, were offered 2,000 syncs a second for 10 s. Two minutes later 11,570 of the 20,000 devices were not done, which breaks a promise.
The lab had not seen it, since `--node-mbit` limits only what nodes send each other. `bench/thin-line.sh 20 workloads/thin-line.json` gives each node a network namespace and the kernel's own queues. There, 18,360 were not done.

Three things fed each other:

- A node whose bundles were late said "busy" *after* the upload. The device went to the next node, and sent 96 KB in all for a sync of under 4.
- Callers were paced by the commands under way. Refusing kept that number low, so the door stayed wide open. So it did on a node that had lost its peers.
- Answers to reads filled the uplink. Votes waited over 100 ms at each end, and rounds failed.

## What we tried

Unless it says otherwise, a row is one run on seven 2-core machines in three sites 30 ms apart, with 1,000 IOPS. Runs that had plainly collapsed were stopped.

| | Devices | Syncs a second, or the outcome |
|---|---|---|
| Hold commands, and pace the door by their wait (`4cf9a22`) | read from a quorum | 400, falling to under 100; stopped. On one busy machine, 3,876 not done. |
| Pace it by the line's queue too (`0b62611`) | the same | 380, falling to 50; stopped. Reads come on connections that are open already. |
| Pace reads too | the same, and QUIC | 12,000 in a minute; stopped. The devices' machine had no CPU left, and was full of devices still reading. |
| The same | only refill, as in the run that failed | **all done in 52 s; no promise broken** |
| The same (`f42a64a`) | sync, and one update from the same node | **all done in 53 s; no promise broken** |
| The same | the same, with no UDP | all done in about 55 s; not checked |
| The same, offered 400 a second | sync and update | keeps up, with 2.0 of the uplink's 2.5 MB/s and 10 ms of queue; not checked |

So the line carries about 490 a second, and in overload 377 get through: 77%, where we wanted 80%.

The queue is the kernel's round trip to each peer, less its shortest. That costs no traffic, and unlike our own probes it does not rise with a busy processor. The pace follows it by at most
two steps of six in a second. Following it at once, a pause for garbage collection would shut the door, and an empty queue would let in the whole crowd.

With 50 Mbit/s uplinks 30 ms apart, a twentieth of `reconnect.json` at its full rate had a p99 of 2,234 ms with two liars that flood, withhold and fetch, and 1,611 ms with two that hoard and fetch.
Those are single runs on one 32-core machine, where devices do not share the line. No promise was broken. The same two runs used up all the CPU of an 8-core machine, and were stopped.

## What is left

- **A sync in QUIC's first packets is on the line before it can be refused.** Almost nothing was ordered for the first 7 s, until the lab's bound of about 12,000 waiting devices stopped the arrivals. With no UDP there
  was no such gap. A crowd that kept coming at four times the line's rate might hold ordering up for as long as it came. Only the client can mend that, by sending a large sync after the handshake.
- Each device still sends 25 KB over 14 connections.
- A line with a very short buffer loses packets before it shows a queue, and a proxy between nodes hides it. Then only the wait of held commands paces devices. So it is on systems other than Linux.
- **The way back from a lost quorum was not mended here.** `workloads/quorum-returns.json` pauses three nodes for 25 s beside two liars. On one 32-core machine, at full scale and at 0.3, all cores stayed busy until the run was stopped, which at 0.3 was 110 s after its last round.
  [One measure of load](one-queue.md#beside-two-liars) later brought it to 13 s, on separate machines. At b86bf32, with `--scale 0.02` on five busy cores, those who came 15 s after the quorum returned waited 955 ms at p99, and no promise was broken.
  On one machine, [the lab's devices can go under first](bugs/606-the-burst-under-faults.md).
