# Recovery and rollback

[The restart](restart.md) has replaced all that this page says of who picks a history, and of when an empty node may vote. That code, and its model, are in `ded9d1a5`. The rest still holds.

## The problem

A review stopped the ledger for good by wiping three nodes: each sat out the blocks in flight, rightly, and the other four could never decide them.
It then put all seven back to snapshots. They forked without a word: 83 heights had two certificates, 1,001 confirmed spends were gone, and
128 of 274 honest devices were barred for spending grants that the ledger had forgotten.

## Which history goes on

The old chain cannot resume, since nobody knows what was signed in it. A new epoch can start from a handover, which devices already follow. But from which block?
Not from the highest certificate: a device may hold one that no node kept. Five nodes signed it, two may be liars, and two more may be away. So **one archive in five** may be all that has it,
and it looks just like a liar's invention.

| Way | |
|---|---|
| Keep the engine's proof of decision with each block, and adopt the longest proved history | The review's outline. Five votes and a header are about 1 KB (our estimate), against 230 bytes for an everyday block. Kept only for recent blocks, it needs a second file that is synced before each signature. |
| Adopt what f+1 archives agree on | Loses that confirmation. |
| **Adopt a history that has all the blocks of 2f+1 intact archives, whoever made it up** | Chosen. It costs nothing until it is needed. |

We had assumed that a liar's blocks must be told from real ones. They need not be. Blocks that replay hold only commands that their senders signed, in an order that
a lying proposer could have chosen anyway. And the proofs would buy no more liveness: they help when a liar offers a false history, and it can as well say nothing.

What a replay cannot check had to be closed, since no proposer's peers vouched for these blocks:

- **Their time.** A block may be at most a minute ahead of the voter's clock. If the clocks were fast and one honest archive alone has those blocks, nothing tells it from a liar's.
  A bound that grew quickly with the wait would let a liar whose vote is needed move the time at will, so the stewards say in the order how fast the clocks were.
- **Their size.** A block is held to the engine's 8 MiB wherever it is decoded. An offer may have 24 MiB, and 256 KiB more for each second that the recovery has waited, up to 1 GiB.
- **The results that a block drops.** Only their root is archived, so a liar could put any grant under it. Nobody signs these outcomes but the last, so a block that ends an epoch now has no such results.
- **The probing of new nodes,** which is a rule of the node and not of the ledger. The replay applies it too. That was not enough: clearances lapse by the ledger's time, which
  stands still in a disaster. A liar could keep those of a change that failed, and days later hand the ledger to nodes that were gone. Voters now probe the new nodes again. To refuse every
  such change would be wrong, since one honest archive may hold it confirmed. To ask only for 2f+1 of the new committee would count liars, who can fall silent afterwards.

## Who picks

Several histories can get five votes, and stewards may order twice. If nodes signed a handover as soon as it had five, there could be two; the model finds that at once. If each signs only one, three against two is a deadlock.

| Way | |
|---|---|
| The stewards sign a second order that names the winner | Two rounds of signatures, and two such orders deadlock in the same way. Their tool also has no ledger with which to check a liar's blocks. |
| Prepare and commit, with rounds and locks | A second consensus protocol, of our own. |
| **A second instance of the engine, with an empty folder** | Chosen. It needs about 30 lines, and brings its own handling of restarts. |

Our first version sent each vote through that chain. It then ran for as long as the stewards took to decide about a loss, and could prune nothing, so a liar could have filled the disks and the tally.
Votes now go from peer to peer, a node keeps only those for histories that it has voted for itself, and the chain starts when one has enough.

## Intact archives

A wiped node soon looks whole, since it fetches all that is certified. It must still not count, so the archive has a mark, which a wipe, a restore or the loss of certified blocks removes.
The node writes it again once its engine votes, which is above anything that it can have signed before. **A snapshot keeps the mark.** Only the operator knows of that, which is why
the order goes to each operator and does not spread by itself.

With too few intact, any five votes would not do: three wiped nodes and two liars could pick a history shorter than the two good archives. So an order that accepts a loss names nodes, and needs them all.

## Rollback

| How a node could learn that a device knows more | |
|---|---|
| Every sync carries its last certificate | 400 bytes, and five signatures to check or a block to read |
| Every sync names a height and a short hash | a read of the archive for each sync; and a liar can order the sync without that check, and have the device barred |
| **Every sync signs the highest request and the allowance that it was told** | Chosen: about four bytes, and one comparison in the ledger. The certificate is sent only after the verdict `ahead`. |

A height alone proves nothing, since the node may lag, or may have passed it again with other blocks. So a node stops only on a contradiction: another certified block at that height.
But a committee that has lost a day would confirm for a day before it could tell. At first it also stopped if its last block was lower and yet later. A review beat that with lost blocks
from clocks that were an hour fast. Now the node has the certificate *ordered*: a block cannot hold the certificate of its own height or a later one, unless there are two histories.
That needs no clock. A node that missed the block takes the word of f+1 that have stopped.

At first any handover voided all earlier certificates, since retired keys may leak. The same review changed the committee before the first device came back, and nobody stopped.
A certificate now binds for as long as f+1 of its signers are in the committee, and until a handover says that the stewards accepted a loss. That word had to be in the handover itself:
a stopped node fetches no blocks.

**Barring.** The ledger cannot tell a lost grant from a false claim, so it bars only a device that contradicts itself: by spending more than the allowance or the total that it signed.
A cheat can therefore escape being barred for its own sync, by overstating its basis. It gains no confirmation by that, and a receipt cannot do the same, since the payee checks the total against a certificate.

After the stewards go on, a device rewinds to the ledger's tip and hands its entries over again, so most lost payments come back by themselves. We had expected to have to replace all such devices,
until we noticed that they keep recent entries to show their members.

**Lost epochs.** After an accepted loss, the next epoch can have the number and the keys of one that was lost, whose certificates and handovers then verified again. Skipping numbers would need
to know how many were lost. Naming the epoch's handover in each outcome would add 32 bytes to every receipt. Signing under its hash, in place of the ledger's id, adds none.
A device from the lost epoch can then verify nothing that the committee signs, so it shows its handovers: one of them is the proof.

**The first lost handover** is signed in an epoch that was not lost, so it verifies for ever. In a test, one liar told of it after a rollback; the nodes followed it, took the stewards'
order for one that had been carried out, and waited for its blocks until the test gave up. A device that had followed it could verify nothing afterwards.

| Option | Why not |
|---|---|
| A node with any order to accept a loss follows only a handover that accepts one | The winning archive may end in an ordinary handover. And the liar can speak before the order comes, to the stewards too. |
| The draft goes back by itself to the epoch that the archives reach | It has only the nodes' word for that. |
| Any handover that accepts a loss outranks its rival | Five retired keys could then take back every device. |
| The same, if it carries the stewards' signatures | It lengthens the handover, and an order that was signed and never used would serve those keys as well. |
| **For nodes, the order names the handover to give up. For devices, an accepted loss outranks a rival if f+1 of its signers are in the newest committee that they know** | Chosen at first. No format changes. One of those signers is honest, and signs only on the stewards' order; more than f of them could do worse already. |

Our first version hung: a node refused a peer's handover, and then waited for that peer to have *more* news, which it never had once it too had gone back.

**All of that has been deleted** (`8576dba`). It put a way back into the roster of every node, client and device, for a disaster that needs all seven disks rolled back across a change of
committee. It was still incomplete: an order gave up only one handover, some devices could not go back, and a review found that the lost epoch's engine was taken for the next one's.
It also made every forged receipt of a later epoch pending, once any loss had been accepted. Now a roster only moves forward, and a lost handover is
[a clear stop](../docs/operations.md#if-a-handover-is-lost). Signing under the handover's hash stays, since it is what keeps a lost epoch from giving a wrong answer.

## What was tried

`make model` checks [the model](../model/recovery.pml) with four nodes (three blocks: 3.9 million states) and with seven (one block: 6.1 million). It fails, as it must, without any one of seven rules.
Watching all histories at once did not finish in 4 GB; they are independent, so it watches one or two.

We followed the runbook at `bd2729f` on seven one-core machines, with 3,000 devices paying and syncing from an eighth. Each disaster began with a power cut of all seven.

| Disaster | Power cuts of all seven after the order | From the order to the new epoch | |
|---|---|---|---|
| Three lost their engines, and two all their data | three, two of them before it was over | 4 s | |
| Three lost all their data | one | 2 s | refused, until the loss was accepted |
| All were put back to snapshots (one device, no load) | none; one after they had stopped | under 6 s | its first sync stopped all seven; its lost payment came back |

All 1,206,561 spends were confirmed, and the checker found no promise broken. Its waits (p99 111 s) say little of the committee: the two-core load machine was saturated, and a
command spent 0.14 s in a node on average. On one machine, under load and with two liars, four recoveries took 0.7 to 2.4 s.

Tests found three bugs. We first removed the mark whenever more was cut off the archive than a kill leaves; the simulation then found a power cut that left only four intact. Cutting an archive at the end of a volume read the volume that had just been removed. And a node waited to hear from four peers before it added the winning blocks to its archive,
which hung one run in 36 with two nodes down and a liar. By reading we found a fourth: a liar could have restarted the recovery for ever, by showing a certificate that only it had.

A review found a fifth. A node that got the order once the new epoch had a certificate sat out the blocks in flight, since we thought that it could afford to. But liars can supply
two of that certificate's votes, and then fall silent. The order now counts however late it comes, if the node's archive is intact. The simulation had met this, and we had excused it with a second recovery.

A sixth was found by reading, and then by a test that hung. A node added the winning blocks to its archive only for the recovery that its newest order named. If all that held
them got the next order first, no archive ever reached the next epoch. A node now adopts them whenever it knows their handover.

A seventh forked the ledger: a stale order was taken for a late copy of the one that began its epoch ([750](bugs/750-a-stale-draft-restarts-a-forgetful-committee.md)). A handover now names its order.
That fix was too strict when the stewards order twice ([779](bugs/779-an-earlier-order-wins.md)) or an operator repeats a step ([778](bugs/778-repeating-step-2.md)), and let a used order count again ([777](bugs/777-the-same-order-again.md)).
The rule is now that the handover must name an order which the node was given for this recovery, and had not used before.
A machine that has lost everything cannot know that, so it must also have heard that the recovery was still under way ([955](bugs/955-a-used-order-on-a-rebuilt-machine.md)).
Unless the handover accepts a loss, it must have heard that from 2f+1 intact nodes ([944](bugs/944-a-submitted-order-begins-its-epoch-twice.md)).

## Limits

- If a change of committee wins a recovery, nodes whose archives are not intact sit out. With too many of those it takes a second recovery ([956](bugs/956-a-change-wins-a-recovery.md)). If an order wins that they were not given, they sit out until they are.
- A machine that has kept only its key cannot tell a used order from a late one, so it sits out after either. An order that accepts a loss works again if all whom it names have forgotten its handover ([943](bugs/943-a-used-order-accepts-a-second-loss.md)).
- It takes 2f+1 of the old keys. With three keys lost, no device could follow.
- Two liars can deny that their archives are intact. With even one honest archive lost, that forces the stewards to accept a loss, although none need follow.
- A liar can add any signed command that had no verdict and had not expired when the ledger stopped, as a lying proposer could have then. That includes a cleared change of committee whose nodes still run.
  A refusal by the ledger is remembered, and stands.
- If an honest archive holds a change whose new node never answers, and the liars are silent too, the recovery waits until the stewards accept a loss without that archive.
- With two sets of honest nodes on different forks, one set must be emptied by hand.
- A device that rejoins with over 1,500 entries that its old grant does not cover never asks for the credit.
- A rollback goes unproved once all but f of a certificate's signers have left. And two liars with the keys of nodes that have left could complete a certificate for a block that an honest node
  signed and a recovery left out. That would stop the committee until the stewards accept a loss, though there is none.
- A lost handover ends the ledger, and anyone who kept it can show it.
- A payee's hand-in bars nobody, but does not stop the committee: the payee does not keep the payer's certificate.
