# The review of one visit

A model that had not written the code tried to break [one visit](one-visit.md), [relays and cut syncs](relays.md), and the orders that carry a sale's reference. It had four cores, and under an hour.

## What it found

| | |
|---|---|
| [3523](bugs/3523-a-day-that-was-made-good-is-paid-again.md) | A standing order's day that was made good was paid again by the next device. |
| [3521](bugs/3521-a-balance-counted-a-receipt-that-it-did-not-ask-about.md) | If signal ended at the wrong step, a balance counted a receipt that was also shown as arriving. |
| [3520](bugs/3520-sync-wait-left-its-receipts-behind.md) | `sync --wait` could end with success, having handed nothing in. |
| [3522](bugs/3522-a-liar-drew-out-a-returns-refill.md) | Two liars could hold a shop up for 113 s. |

All four are fixed. Each was shown by a test with the real ledger and client in one process, and not with the real programs.

These were only read:

- The read after a second refill asks about no receipt. Its balance can count one that another payee handed in a moment before.
- An empty room offers nothing if the mean weight of hand-ins is above one and a half windows, and only a hand-in changes that mean. The least such weight is 49,152 bytes, and the heaviest hand-in has about 48,000. So it cannot happen, but a larger seal or a smaller window would allow it.
- On a quiet day a device counts denials of room, and not the nodes that gave them. A liar that it asks three times counts as three. It asks such a node last, so that takes a device that can reach no other.

## What held

**The lab.** Five runs had 1,050 devices and about 280,000 receipts each, with tails of up to 1,400 entries, crashes and replays. Every receipt settled, and no promise was broken.

| Seed | Faults |
|---|---|
| 9101 | `lie-cut` and `lie-full` |
| 9102 | `lie-trickle`, and a node killed three times |
| 9103 | Three nodes cut off, then two paused, then one wiped |
| 9104 | `lie-yes`, and a change of committee |
| 9106, after the fixes | `lie-trickle`, and a dead node |

A market of 40 accounts kept every promise too, with seed 9105.

**The three releases,** as real programs against these nodes.

- Each syncs and prints a statement whose line has field 11. Once such a device is upgraded, it refuses to pay that bill again. Under version 3 it asks the member instead. A new device does the same after the nodes have restarted.
- A folder that each left while it deferred a receipt opens, and settles in one sync.
- `sync --wait` of 2.0.0 and 3.0.0 made about ten reads in all, through a rush of 40 s. It ended 22 to 30 s after the rush was stopped.

**Paying a bill on a long history.** It took 41 to 48 ms on a new device, and 44 to 51 ms after 200,000 sales. The search passes over spends, and reads only other lines.
With 20,000 of those since the bill was made, it took 145 to 157 ms.

**Liars with slow handshakes,** of up to 7.9 s, held 200 receipts up for 55 s at most.

**By reading.** Every way out of a request gives its place in the room back, and a session's end does too. The room frame counts only what the answer already says.
An honest node cuts only where the heads agree, and an accusation can hold a relay or a cut sync. A node's index is always built by replay, so field 11 does not depend on the journal.

## The replaced tests

The reader compared the old and new tests of liars, returns, rushes and the door. For the rest it read only [the table](one-visit-tests.md).

- The successors that it compared are as strict, apart from those that the table calls loosened.
- `TwoLiarsCannotPassForAJam` had a liar that was slow to shake hands, and no successor has one. That case was tried once, above. No successor had a liar that was slow over a return's refill, which hid 3522.
- The test of bug 1500 keeps its crowd and its limit. But its payers have all synced, so its payees only read. It says nothing of a crowd that must hand in.
- `made_good_once` now counts only the sale that the order names. That is right, and stricter, since it also fails if another sale takes the money back. The market no longer gives orders with no signature.
  It seldom reaches a recouping: a node that never recouped passed a market with seed 1, which made six sales good. The ledger's transcripts guard that rule.
- `leavers.txt` gains refusals, and keeps its sums where the rule is the same. The one story whose sums changed is the fix of 3301. One story of `losses.txt` now runs under version 3, since it needs an order with the number alone.
- D60 lost only its words about the line. D23 gained "or at its next visit", which is weaker: a fate can come up to one time away after the rush's end. The design cannot promise more.
- D58 had become 48 s for each liar, which was false. One slow liar cost 88 s, and can still cost 56. No test held it. D58 and SECURITY.md now give 48 s for the time away, and the old 110 s for two liars in all, which the tests hold.

## Not tried

The brief's size, the issue's targets of speed, the wallet in a browser, and a restart from a checkpoint beyond what the lab's faults do. Nor were the old releases' `export`, a rebuilt index with field 11, or an accepted loss with the real programs.
