# An honest lab

Every payment that a wallet makes has a note: a till's reference, or the time of its grant. The lab's bulk payments had none, and
took 7 bytes where real ones take 25. A trial that only added notes made the whole burst fail, with 57,404 devices never refilled.
So our headline had measured payments that nobody makes. It was the second such finding, after [receipts](receipts-in-the-lab.md),
and both had one cause: nothing held the lab to the wallet.

## What changed

Commit 8af5801a put all the paying and syncing of the lab's devices in `lab/phone`. A test beside the wallet plays one outage twice,
with wallets and with phones, and demands the same entries, the same queries and the same sizes in both directions.
Reading the two side by side showed that notes were not all:

| A wallet | The lab, until then |
|---|---|
| pays with a reference or the time of its grant | paid with neither |
| keeps a history, and so knows whether it is a till, and fetches its name card | kept none |
| followed a sync that found a gap in that history by asking five nodes for their status, and one for 2,000 lines | never did. At the end of a burst every wallet would have. It now waits for a quiet sync. |
| calls the port for browsers, with X25519MLKEM768, a certificate chain and 400 bytes of headers | called the pinned port, with X25519 and no headers |
| greets a node with an empty call, since a browser tells of a handshake in no other way | saved that round trip |

A device that comes alone with 40 spends now sends 4,318 bytes, where it sent 1,100. The test of a crowd allows three times that figure, as it did before.
Floods moved to the browsers' port with the devices. Otherwise they would no longer have met.

## How a hundred million real entries are made

Payees draw their receipts from the seed, so they must be able to work out each entry, byte for byte.

| Option | |
|---|---|
| Run the wallet itself for every device | Paying a request searches the whole log, and each payment signs a receipt of 460 µs. That is over 13 core-hours. Not built. |
| Pad a made-up note to the right length | The trial's way. It would drift with the next change of format, and has no `granted_at` for a node to decode. |
| Send each payer's real time of grant to every process | Shards with no desk cannot talk to each other. Not built. |
| **The device's own code makes the reference and the entry, from drawn values** | Chosen: `DrawnRef`, `PayUnseen` and `DrawnEntry`. The random bits, the till's three letters and the time of the grant are drawn. |

The test does not reach the browser itself. The headers, the greeting, and when the page calls for older history are written a second time, in
`lab/phone`, and could still drift. [The lab's page](../docs/lab.md#what-is-real) lists what else is not real.

## What it cost, and what was won back

A device of the burst then cost the lab 25 to 27 ms of CPU. That matters most at the end, when all 200,000 come back within half a minute:
each millisecond of a return is 6 s of 32 cores. A real phone does this work for itself, so it is the lab's cost and not the committee's.
The figures are from single profiles of 1,200 to 4,000 devices on a busy machine. We did not time the changes one by one, so each row gives its share of the profile.

| In one return, which took 9.6 ms | Before, ms | After, ms |
|---|---|---|
| Opening the device. It forgets drawn receipts once they are paid, and reads their headers without reflection. Entries are also decoded without allocating now. | 1.65 | 0.25 |
| Settling, which wrote each paid receipt and then rewrote them all | 1.10 | 0.11 |
| Finding that a receipt with no text is no forgery, by failing to decode it | 0.45 | 0 |
| Listing and sorting receipts | 0.38 | 0.09 |
| Reading the history, where each account number built a `strings.Replacer` | 0.50 | 0.17 |
| **All, with garbage collection and the network** | **9.6** | **about 3** |

Forgetting paid receipts in a pass of its own, when a device was put away, gained nothing that a run could show: it rewrote the storage once more.
It now happens as they settle.

The 700,000 devices that only sync in the set-up are dropped before time 0. Receipts are dealt on all threads, and the checker fetches a page
of the journal while it replays the last. None of those three was timed alone.
