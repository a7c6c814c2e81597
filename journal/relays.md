# Relays and cut syncs

[One visit](one-visit.md) needs each entry to be ordered once, however many payees bring it. This page is about the rules that allow that: what we checked before they could ship, and what we changed.
[The protocol](../docs/protocol.md#signed-tails-and-relays) has the formats.

## The size of a receipt

A receipt with ten earlier entries is held to 1,200 bytes with the longest path, and to 1,004 characters as the test makes it. The second limit is the tighter, and allows 747 bytes. With a signed tail the receipt had 825.

| Option | |
|---|---|
| Leave out of the tail what the payment says: the device, and the first entry's number | It saves 2 bytes here, and at most about 8. We did it, but it is far from enough. |
| Leave out the head before the tail too | It would save 32, but a command must be verified with no state, and the ledger keeps only its newest head. |
| **Sign only tails of more than ten entries** | The receipt is as it was before. We chose this. |
| Order a short hand-in with its tail key, so that only one node unseals it | Not built. It is a third kind of command. |

We guessed that only 9 bytes had to go, since the test was known as failing at 1,209. That overlooked its second limit.

The cost is that a receipt with ten earlier entries or fewer is ordered sealed, as in version 3. Each node then unseals it, and checks its signature outside a batch. We did not measure that.
It will matter most where logs are short, as in the federation. `LongestUnsignedTail` is no rule: nodes relay a signed tail of any length, so a later device can lower it.

## What a liar can do with a signed head

A signature over a head vouches for the whole log before it. So we asked what a node gains by starting anywhere that it likes.

| It starts | |
|---|---|
| Beyond the tip | A relay does nothing, and a sync gets no result. |
| Before what the payer sent | A sync was bound by its `from`, but a relay was not ([bug 3460](bugs/3460-a-liar-could-lengthen-a-relay.md)). |
| Between those | The verdict is the whole command's, with one exception. |

The exception is `over_grant`, which compares a sync's entries with the allowance that it states. A cut leaves fewer, so it can turn that verdict into `ahead`.
The first test of this missed it, because its syncs stated an allowance of 0. We considered three answers:

- Sign the sum of the entries too. That adds a field, and a way for a sync to be invalid whole and valid cut.
- Give no result to a cut sync that is not simply confirmed. An honest request would then hang whenever a copy of the device overtook it, and a fork would go unseen.
- **Accept it.** A cheat can get `ahead` by stating a larger allowance, with no liar's help. No more is confirmed, an honest node does not cut such a sync, and the whole sync still bars when it arrives.

**The name.** A cut sync is known by its key and signature, so anybody who has seen it can make other bytes with its name. Those never verify, and only a verified command gets a result or a pending request.
A node reuses its own verification only for the very same bytes. A stranger who sends the name while the sync is pending is given the device's confirmation, as is one who replays the sync.

The random test compares every shortened command with its whole form on copies of the ledger, and the model delivers each command cut at every entry.

## Going back to before version 4

The rules never go back, and a loss within version 4 leaves them as they are. Only a lost handover undoes the move, and the ledger then goes on only if no node has heard of it.
The payer has followed that handover, and can never sync again. But its receipts are still about, and version 3 finds their tails to be rubbish ([bug 3461](bugs/3461-a-lost-move-to-version-4-barred-payers.md)).

| Option | |
|---|---|
| Have version 3 read the tail, or refuse the command | Those rules are released, so a committee of mixed builds would split. |
| A tail that version 3 can read, with the signature hidden in it | The old form has no spare bytes. |
| A receipt that version 3 cannot decode | Tills of earlier releases could not take it either. |
| Never admit such a tail under version 3 | A cheat could then pay with receipts that neither settle nor bar it. |
| **Do not admit it for one grant lifetime after a loss, if it names an epoch since that loss** | We chose this. The receipt settles if the stewards move to version 4 again meanwhile. |

This is a node's policy and no rule. So a lying node, or one of an earlier build, can still order such a receipt, and that bars the dead device. The same is true of any receipt whose lost epoch had a new seal key.

## Devices of earlier releases

The real programs of all three releases settle against these nodes, on a quiet day and after a rush, with receipts of both forms. The services of 2.0.0 and 3.0.0 hear news.
A node answers their waits for a turn or for calm with "read now".

## Wrong guesses in the tests

- We expected a node that denies all room to be sent hand-ins and pass them over. It is sent none, since the device asks the next node.
- The outside check's flood pads the archive with one long segment, again and again. When half of those syncs became cuttable, the nodes cut them, and the flood no longer used up its first budget in the time allowed.
  The check then reported a breach, for 1.68 MB of references within a budget of 2 MiB. The flood now sends only the kinds that it sent before.
