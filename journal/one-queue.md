# One measure of load, and one queue

## The problem

At an even rate the committee was quick, but a crowd made it collapse. At 84d5379, with most of the ten-minute burst coming early, the p99 wait
was 23 s and a device made 46 connections. 900,000 small logs in 60 s, which the first version took in 340 ms, never finished. Overload fed itself:

- Callers were paced from 512 commands under way, and **queries were not counted**. Devices sent copies after 500 ms, long before that.
- A lookup undid every block since its height: 12 µs when current, and 11 ms when 4,000 syncs behind. Peers finished lookups that nobody waited for.
- Each finding had got a mechanism of its own: five lanes, three thresholds on the backlog, a measure of the line, appointments, and a forecast.

[The first remedy](overload.md) and [the second](shared-lines.md) are still worth reading for what they ruled out.

## What to measure

Queries [no longer count](refills-first.md) among the requests below.

A node may be short of processors, of line, of disk, or of peers that keep up. Refusing costs a handshake and an upload, so whatever the cause, the crowd must
wait in the kernel's queue. The question is how fast to let it in.

| Measure | |
|---|---|
| Requests under way, against 24 for each core | A prototype from outside took the whole burst in 60 s with this. But a fixed number caps the rate at that number over the latency: across three sites, the small logs took 40 s. And on a thin line it is far too many. |
| How long requests wait | Not built. It shows only after the wait, and by then a slow node has let in a thousand callers. |
| The sum of their ages | Not built. On paper it is nearly a fixed number again. |
| **Requests under way, against as many as have lately finished in 800 ms, and 48** | Chosen. The count reacts at once, and the room follows whatever the node can really do. |

The gap between callers grows with the cube of that load. There is no cap on the rate of an idle node, since a stranger could use all of it up.
So a sudden crowd overshoots once: one or two thousand callers get in before the first is counted, and a few are told `busy`.

We first gave the room 250 ms, to stay within a device's patience. But a device that has queued is patient anyway, and each hiccup in consensus then held the crowd at the door.
With 400 ms, and smaller pages in the ledger so that a checkpoint is less of a hiccup, p99 for 15,000 small logs a second fell from 759 to 434 ms (single runs). That was still too little
beside two liars: consensus alone then takes about that long, and the door gave up throughput to hold the time down. After a lost quorum it let in 7,500 devices a second, with the processors
60% busy. With 800 ms it let in 11,000, and they were full. A committee that liars slow beyond 800 ms will still be held back by its own door.

The measure of the line's queue went too. With `bench/thin-line.sh 20 workloads/thin-line.json`, 20,000 devices now take 23 s and send 3.4 KB each, where they took 53 s and sent 25 KB. Some of that gain
is the reads that they no longer make in a rush.

## The queue

Signature checks and lookups, for callers and for peers, take turns in one queue. A sync's check goes first. Each of the two priorities keeps one turn that the other cannot
take: strict priority would let a stranger's forged syncs shut out every read. Groups share *time* and not turns, or two lying peers with slow queries would get nearly all of it.

## Less work

Pacing stops a collapse, but it adds no capacity. With everyone at once, the nodes refilled 3,800 devices a second, and lookups were nearly half of their time.

- **The balance is in the certified result,** so in a rush a device with no receipts only submits. Results travel in receipts, so it is masked. And any node that saw a sync can send it again,
  so a copy is told the balance for two minutes only.
- **In a rush nobody reads news,** which was two thirds of a lookup. Keeping a byte of each payee apart made news a quarter cheaper (466 to 345 µs), for 100 MB more memory, and was dropped.
- **A device that queued for over 5 s reads nothing** until it comes back. That puts refills first where the node cannot, since it does not know what a caller in the kernel's queue wants.
  The price is that such a device learns of its receipts a minute later.
- **Each row of the ledger links to its earlier versions** ([reading at a height](reading-at-a-height.md)), so a lookup costs 6 to 8 µs however far behind it is.
- **A node withdraws its request** from the peers who have not signed once it has enough signatures, or its caller has gone.

## Wrong guesses

- **Slow reads.** On small nodes a device was informed 470 ms after its refill, and we rewrote how a node picks the peers that sign. The new way is better, but a read took only 58 ms.
  The lab put payees' clocks hours ahead to make their receipts old, and a device whose clock disputes the ledger's submits a second time. So **every earlier figure with receipts includes two rounds of
  consensus for each device.** The lab now leaves the clocks right, and the comparisons with 84d5379 give its lab the same change.
- **The ledger's new memory of the past was a slice.** Each time that it grew, every node copied it in the same block. The pauses came at 17, 23, 27, 34 and 45 s, each a quarter later than the last, which gave it away.
  In pages, the p99 of the ordinary burst fell from 422 to 329 ms.
- **The lab ran out first** when 200,000 devices came at once: ten 8-core machines were full, and up to 8 s late. A device that holds 500 receipts costs it about 8 ms.

## Runs that lost

Single runs, on seven 8-core machines in three sites.

| | |
|---|---|
| All at once, with every device reading at once, and news too | The last refill took 59 s. Two minutes after the start 4% of the receipts were unsettled, which broke `receipts_settle`. |
| The same once devices that queued left their reads | 27 s, and all settled after 112 s. Spreading their return wider made that 103 s. |
| A tenth of the burst, if bundles were still [proposed on trust](halts.md) | p99 was 314 ms, against 329. The simpler rule stays. |
| 50,000 devices at once on 2-core nodes, with Linux's usual listen queue of 4,096 | 2,264 a second, against 2,644 with 65,535. Four times that crowd was not tried with the short queue. |

## What a review found

A model that had written none of this attacked it as a stranger and as one member, and proved one defect of the worst class and four lesser ones. None gave a wrong answer.

| Finding | Mended by |
|---|---|
| A stranger grew a node's memory without bound. `net/http` stops watching a connection that sends more after its request, so the queue kept requests that the door had forgotten. | A request ends when its connection loses its place. |
| A lost device with one cent left padded the archive at its full allowance. | A stopped device's sync is futile if under half of it is confirmed. |
| One account's eight allowances filled lines of 50 Mbit/s: an honest sync took 4.2 s. | Fewer bytes, and a fifth of those for replays. The median is now 11 ms, and the worst 468. |
| One member's false rush kept tills from hearing of barred devices, for ever. | One sync in 16 reads regardless. This only bounds it, and [SECURITY.md](../SECURITY.md) says so. |
| A statement at an old height decoded all of the account's later history. | A search for the height. |

A second reviewer found another of the worst class. Over HTTP/2, a stranger who sent pings and read nothing made `net/http` hold 0.9 MB for each connection, and 3.5 GiB in 19 s. So **HTTP/2 went too**.
The wallet's first, empty call then kept its connection busy, and its cold refill took 1,352 ms. It now asks the browser only to connect, and takes 1,036.
The same reviewer filled all the places for replays with one stall's old receipts, so half are now kept for retried syncs. A lying node, which has seen every device's last sync, could still fill those; a device's next sync is a new one, and gets in.

A third reviewer found the same fault in the kernel's memory. A stranger who sent many requests on each of 1,000 connections, and read no reply, left 3,852 MiB unsent in the node's sockets.
The door now gives every connection the limit on unsent bytes that peers' links had, and the same attack leaves 35 MiB. That pass also found two ways to take the processors of 2-core nodes:
P-521 certificates at the peers' port, at 8 Mbit/s, and status calls on open connections, at 45.

A fourth reviewer found none of the worst class, and five others.

| Finding | Mended by |
|---|---|
| A member made honest peers refuse to sign, so that they ranked with dead ones. Reads then waited seconds for the dead, and filled the node. | A refusal costs a peer 40 ms of its rank, not 2 s. |
| Replies that a member never read stayed on the heap for seven minutes. | The door counts replies as it does requests. |
| A payer kept a receipt out by using up its own allowance for hand-ins. | The payee's allowance pays when the payer's cannot. |
| A suspended account padded the archive with hand-ins that only wait. | Those are futile too. |
| Each of a cheat's many forks made an accusation, of 75 KB. | One accusation at a time. |

## A stranger never chooses how much it gets

Each review had found one more thing that grew with what a caller sent: queued requests, HTTP/2's buffers, unsent bytes, unread replies, slow certificates, pipelined calls. So we went through the layers and gave each a fixed amount.

- **Memory.** What was left was the kernel's receive buffer. It grows to megabytes for a caller who sends fast, and each of 65,535 callers in the listen queue could fill 128 KiB without ever being let in.
  Now it is 16 KiB in the queue, and 64 KiB with a place. The price is about 50 KB for each round trip, which only a request far larger than a sync can notice.
- **Time.** A handshake at the peers' port, and any request after four in a row that proved no key, waits for one of 500 turns a second. Networks share those evenly.
  We first meant to close such a connection. But the stranger would call again, and stand in the listen queue ahead of honest devices, where waiting for a turn costs nobody else anything.
  The third reviewer's two floods, which had cut trade from about 170 syncs a second to 16, now leave it at 171 and 173.
- **What is not covered** is a flood of new connections at the devices' port, which cannot be told from a crowd.

Two smaller holes went too. A query dated ahead is refused; our own checker turned out to date its queries a year ahead. And an account counts towards a rush only once in two seconds, so it takes ten members to fake one.

## Beside two liars

Nodes of 2 cores and 50 Mbit/s, with two liars that split and send junk. Single runs, of a tenth of the burst at its full rate.

| | Blocks a second | p50; p99, ms |
|---|---|---|
| Before | 6 | p99 1,289 |
| A device that is lied to asks f nodes at once, and not the next liar alone | 5 | 610; 1,265 |
| And a proposer is passed over whenever its round fails (301f2e6) | 9.5 | 439; 1,104 |
| Instead, **a proposer is passed over once it has been caught lying** | 8.5 | 455; 1,102 |

The third is as quick as the last, but it can feed itself: nodes that pass over an honest proposer make its round fail for the rest. Nobody can be framed for a lie.
With the last, the backlog after a lost quorum went in 13 s where it had taken 18, at about 12,000 syncs a second. Those are single runs on different machines. A profile of a node at full speed is flat: verifying takes a fifth, handshakes an eighth, and indexing and applying a tenth each.

**The limit of 1 s is still missed,** and we had guessed wrongly that the liars' rounds were all of it. On one idle machine, slow liars gave 1,072 to 1,237 ms in four runs, though a lap of proposers took anything from 530 to 1,090 ms.
Two devices in seven call a liar first. Such a device spends 100 ms on the handshake, waits about 350, spends 150 more to reach another node, and only then begins its round of consensus. That leaves consensus 400 ms at its worst.
Waiting 150 ms for a proposal instead of 300 gained nothing in three runs, and in the fourth honest rounds failed and p99 was 2,314 ms. What is left to try is sending every sync to two nodes, which doubles every device's upload.

## Six connections, where there were two

At 84d5379 the nodes forecast the end of the rush, and a payee came back once, just after it. One member could poison the forecast, so it went. A payee now asks again every 42 to 100 s until the rush is over, which in a
ten-minute burst is 4.9 times; in a one-minute burst it is still 1.1. Longer waits would leave receipts unsettled two minutes after the end. Each return costs about 650 bytes up.

[The second measurements](second-measurements.md) have the results.
