# Waiting out a rush

[Notices](notices.md) have since replaced the proofs and the timers that this page describes.

## The problem

In the ten-minute burst at ded9d1a5 a payee came back five times, on a timer of 42 to 100 s, and submitted a sync each time only to hear that the rush was still on. That made 7.9 to 10.6 connections
for each device, and the last receipt could not settle until 104 s after the end. In a sudden crowd the same timer kept devices uninformed for a minute after the last refill.
The aims were three connections, and the last receipt within 30 s.

## The arithmetic

A device has some 500 payers, so its last one comes within a second or two of the end. And 92% of devices hold a receipt whose payer never comes. So all 200,000 must read once more after the burst.
The rush flag falls four seconds after the last sync, which leaves 26 s: 7,700 returns a second, or **4 ms of the 32 cores for each**, for the lab and the three nodes that look it up together.
A handshake would take about 1 ms of that, and a sync 2.6. So a return must not sync, and had better not connect.

| How a device learns that it is time | Connections | Last return, after the end | |
|---|---|---|---|
| A timer of up to 100 s | 6.0 | 104 s | as before |
| A timer of 12 to 24 s | 20.5 | 28 s | |
| It guesses from how many of its own payers have come, and never waits over 100 s | 11.4 | 71 s | An early device has seen too few payers to guess well. |
| A forecast with no such limit | 2.1 [when we had one](settling.md#when-to-come-back) | 85 s | If half the payers never come, it sleeps for twice the rush. No forecast can know that. |
| Its node tells it, on a connection that stays open | 1 | 4 s, and the work | needs 28,600 descriptors at each node |
| **The node tells as many as it has seats for, and the rest guess** | 1 to 2.7 | 30 s | chosen; 2.7 is for a machine that allows 20,000 descriptors |

The last row is of the first version, [which failed](#the-whole-burst-collapsed). All but the fourth are from a model of 20,000 devices with even arrivals and no limit on processors.

## What a held connection costs

| | |
|---|---|
| A node, with the request left in `net/http` | 48 KB, in an earlier prototype |
| **A node, with the connection taken from `net/http` and given back afterwards** | 21 KB (`go test ./internal/api -run - -bench Seat`), nearly all of it the buffer that TLS grew for the log |
| A node that keeps only the socket, and wakes the device by closing it | Almost nothing. Not built, because a liar could then hold its devices for ever: see below. |
| The lab | 70 KB |
| Ports | None to speak of. A node uses one, and each of the lab's devices has a loopback address of its own. |

So 32,768 seats take 0.7 GB. The shipped unit allows 65,536 descriptors. The machine that we measured on allows 20,000, which leaves 16,928 seats at each node.

## A liar

A node's word that the rush goes on proves nothing, and receipts must settle within two minutes of its end. Waiting at f+1 nodes would take three times the seats.
So every 60 to 100 s a device makes the smallest signed read, on the connection that it has. That needs the connection's TLS state, which is why the node keeps it.
The read also shows new bars, a pause, and a large change in the account's credit, and the fates of the receipts if there are 16 or fewer. Any of those ends the wait.

We first meant that read to settle receipts too, so that no visit would be in vain. But that opens the device's storage 2,600 times a second at the burst's end, beside the refills.

A sync's answer is new by construction, and a read's is not. So the device compares the answer's time with its own reckoning of the ledger's, and syncs if it is over five seconds old.
A node that wakes a device in vain is not asked first again, and cannot bring it back in under 7 s.

## Waking

A rush ends only in a block, and devices that wait make none. So a node with devices seated calls for a block when the rush is due to end.

The lobby then keeps 256 devices woken and unanswered. A pace taken from the node's own load would not do: a woken device adds to the load only a round trip later, so an idle node would wake everybody.

## What a return does

It reads. The sync that it used to make also gave it a grant that counted its income. It still gets one if its account's credit has moved by a quarter, if it has handed anything in, or after 15 minutes.

A wallet used to fetch a page of 2,000 older lines straight after its last return, from a new client that first called five nodes. That is now left to its next routine sync, about a minute later, or to when the member opens the history.
**The lab plays no routine syncs, so its figures no longer include that page.**

## A sudden crowd

A device used to put off its reads if its refill had taken five seconds, which also caught slow links at an idle node. Now the node says with each confirmation whether it is **crowded**, and the device waits in the lobby until it is not.

Load alone would not do as the measure, since a committee with slow disks has a load near 1 and idle processors. So the node adds the callers in its kernel's queue, and is crowded if all that is over one and a half times its room.
Strangers can fill that queue, so a quarter of the room must be real commands. A liar can still say so. A device therefore waits at most eight times as long as its own refill took, which one node cannot stretch.

`all-at-once.json --scale 0.1 --seed 77031 --node-rtt 30ms`, in three alternating runs of each on an idle 32-core machine. The later commit also has the new index and a cheaper lab.
What the lobby gained by itself is the time between the wait and being informed: from 67 s to 4 to 6.5.

| | Wait, p99 | Informed, p99 | Last receipt | Connections | A node's CPU |
|---|---|---|---|---|---|
| 8af5801a | 22.7, 17.4, 18.1 s | 90.0, 84.2, 85.0 s | 94, 88, 88 s | 6.0, 6.5, 6.5 | 119, 104, 107 s |
| 56d62ac4 | 11.0, 10.7, 11.0 s | 17.5, 16.6, 15.1 s | 34, 37, 21 s | 4.3, 3.9, 4.5 | 41, 43, 41 s |

## Wrong guesses

- **The guess of a device with no seat** multiplied its old count of payers by the rush's present age, and so never grew shorter. Small runs have a seat for everybody, and hid that. The model showed it, and so did a run with
  338 seats a node: the last receipt came 90 s after the end.
- **A seat was free between two waits.** By the arithmetic, devices with none would have taken most of those, and early devices would then have polled. A seat is now kept.
- **A refill after the read** brought a balance that counted receipts which the device still showed as waiting. The lab's checker found it, in 3 devices of 4,000.
- **A fiftieth of the burst over the whole ten minutes** is no small model of it. Its 3,300 spends a second are at the threshold of a rush, so the flag came and went, and payees handed in 165,000 receipts.
  On four busy cores the p99 wait was 20 s. The threshold is a rule of the ledger, and is as it was.
- **A return that read, refilled and then lost signal** reported the account from before its refill. The checker found that in a run with very slow look-ups.

## The whole burst collapsed

At 56d62ac4 [the whole burst](the-whole-burst.md) went through its ten minutes, with reads taking 35 ms. But the returns then filled all 32 cores, and had not ended two minutes later.
No small run had shown it, because each had fewer devices than the lobby woke in a few seconds. The nodes' counters and profiles showed four faults.

| Fault | Change |
|---|---|
| A device whose proof fell due saw that the rush was over, and read without being woken. That alone was 2,600 returns a second. | Once its node says that the rush is over, a device stays in line until 106 s after its last proof. The lobby wakes first those whose time is shortest. |
| The lobby forgot a query after four seconds, so the slower the node was, the more devices it woke. | A query counts until it ends. The lobby wakes 256 at a time, and not 512. |
| Each node let the 12,000 devices that had no seat ask again 1,000 times a second, each with a handshake. | 250 times a second, and the node closes those connections. Such a device joins the line when it comes. |
| With descriptors short, those callers had 1,024 places to share. The door closed reads that were under way to make room, and their callers dialled again at once. | A seat is given up before a connection that is in use. |

Reads then took 4 s, up to four in ten were abandoned, and devices that gave up came back with a sync, 1,500 a second at the end. Handshakes took a sixth of a node's processors and over a quarter of the lab's.

We tried it small: 2,000 devices in 60 s, with the door's and the lobby's limits cut to a hundredth, and a sleep that held the nodes to about 31 returns a second.
That did not bring the collapse back, since handshakes stayed cheap. In one run of each, the changes brought the last receipt from 112 s to 88, and connections from 2.46 to 1.69.
With 1,400 devices, one node killed and one slow liar, the last receipt took 68 s, and no promise was broken.

**The whole burst has not been run with these changes.** By the arithmetic, it keeps the promise of two minutes only if the machine does 1,900 returns a second, and a return's measured 5 ms allows about three times that.
With 20,000 descriptors, a device with no seat now stays away for 47 s or more, so the last receipt cannot come within 30 s on that machine. Beyond its capacity the same collapse is still possible,
since a device whose time is up reads unasked, tries other nodes after 9 s, and syncs after giving up.

## Small runs

Single runs, before those changes, of `reconnect.json` on 4 or 12 cores of a busy machine, with nodes 30 ms apart. No promise was broken.

| | Connections | Returns for each device | Last receipt, after the end |
|---|---|---|---|
| 4,000 devices in 180 s, with seats for 59% of them | 1.37 | 1.02 | 30 s |
| The same in 90 s, with one node killed and one slow liar | 2.34 | 1.02 | 49 s |
| 1,000 devices of release 1.0.0, and new nodes | 2.10 | 1.00 | 70 s |
| 1,000 new devices, and nodes of release 1.0.0 | 2.93 | 1.00 | 70 s |
