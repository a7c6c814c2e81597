# Changing the bylaws

## The problem

The first release would have been the last. A review changed one constant in the grant policy, and every archive became unreadable. It upgraded a committee between two of
our own commits, and syncs failed for 100 s, because a parameter of consensus had changed. The stewards, the periods and the secret that opens receipts were in the charter, which never changes.

## A handover, or a plain order

We compared two designs on paper, and built only the second.

| Who must know of a change | A plain order in the ledger | **The bylaws are part of each epoch's committee** |
|---|---|---|
| Consensus, for new parameters | must be restarted at a height: a new mechanism | a new chain starts already |
| The verifier, which runs blocks ahead of the ledger | must wait for the ledger, or guess | is made for each epoch |
| The nodes, to show that they support new rules | a new command, and state for their answers | one more question in the probe, under the same 2f+1 clearances |
| An offline device, for the key and the lifetime | a second chain of proofs, or both in every grant | follows handovers already |
| A stopped node, to judge an order to recover, and a steward who signs offline | have no ledger to ask | have the roster |
| After all nodes are rolled back | a removed steward is silently back | the ledger stops, as for any lost handover |

The plain order is cheaper to carry out. These are the handover's costs, which we accepted since a change comes a few times a year:

- **A pause.** Seven nodes on one overloaded machine, with eight devices syncing: the longest gap between syncs was 283 to 378 ms in five changes, against 38 to 58 ms between them.
- **Larger receipts.** For one lifetime, a receipt that answers no request carries the handover: 1,630 bytes for seven nodes, or 2,078 with a new secret, beside 744 for the rest. A request says what its till knows, so
  most receipts carry none. A handover was 2,018 bytes before; it shrank because a node that stays is no longer given its secret again. Leaving out unchanged nodes would save 900 more, for a second form of handover.
- **A till that is more than eight handovers behind** keeps receipts as pending until it syncs.
- **Backups must be newer than the last change**, and each change voids other drafts of handovers.
- **Every client verifies every handover**, at five signatures each. Nothing sums them up yet.

## How many must support new rules

All 3f+1 would let one node that is down, or lies, block an upgrade. So the rule is that for any node that stays: all but f. Two liars can then leave only three honest nodes running. Unlike
a handover to nodes that do not exist, that is mended by installing the build. An old build carries out the order like any other, and stops only before the next block, so it never has another outcome.

We repeated the review's experiment, with a build whose largest block differs by a byte. Each such node stopped at its first block, and `status` went from 1 to spare, to 0, to exit status 1, just as syncs began to fail.
A test now pins the parameters of version 1.

## Periods

Our first thought was that a grant need only remember its epoch. That breaks the promise that no grant is reclaimed early: a device renews under a shorter lifetime, never hears the answer, and goes on
paying from the longer grant. So a renewal never brings a deadline nearer. The answer may also be repeated in a later epoch, whose lifetime is longer, so the grant states its own, in five bytes.

## The secret

| | |
|---|---|
| Try every secret on each tail | The order shows the next key early. A cheat seals to it, today's nodes bar it, and a node that replays the block later opens it and diverges. |
| **The hand-in names its grant's epoch, and a verifier has only the secrets up to its own** | chosen: it adds nothing to a receipt, and a payee checks it with the grant |
| An operator draws each secret, and seals the last one to it | one more command and file, and the console could not do it |
| **A steward draws it, as at the founding, and `vouch` passes on all of them** | chosen: 64 bytes for each secret on a new node's card |

Secrets were wrapped with HPKE, whose output only its receiver can check. A drafter could then have given rubbish to two honest nodes that were down, and left the committee at the mercy of two liars. Asking all seven
would let one of them block the change. So the wrapping is now a mask from the X25519 agreement of the secret and the node's key. Every node that has the secret computes all the cards again before it clears the order.

## What was checked

A review found that a node which could not open a new secret compared the cards with the wrapping of zeros, which anyone can make. One drafter could so have halted the ledger for good. Such a node now clears nothing.
It also found that an operator could pad a card until no receipt or recovery could carry the handover. A card may now hold only its own secrets, once each.
And X25519 gives one public key to many private ones, so a node given such a twin refused every later change. The key is now a hash of the secret. All three came of comparing cards without requiring one form for them.

We planted 22 bugs in this code, one at a time, and the test meant for each one failed. In a trial copy of the simulation, a change of secret and of claim window came before each handover:
200 seeds made 204 of them, among 201 liars, 728 power cuts, 30 wiped disks and 68 recoveries, and none failed. The simulation hands in no receipts, so only tests with real processes replay those under an old secret.
