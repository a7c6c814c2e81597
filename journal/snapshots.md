# Snapshots

## The problem

An emptied node replayed the archive from block 1, and counted as one of the two faults until it had. With the brief's membership and a 50 Mbit/s line that took 112 s at a million
blocks, and about two hours more for each year of trade. A restored node replayed its whole backup, and began again if it was stopped.

The state is some 150 MB whatever the ledger's age, so the line allows a node to be back in under a minute.

## How a state is certified

| Option | For | Against |
|---|---|---|
| A hash of the state in each outcome, from a Merkle tree | Any certificate proves the state. | Every sync pays for some twenty hashes. The encoding becomes a rule, which no release may change without the stewards. Every receipt grows. |
| The hash of each checkpoint, in a later outcome | It costs a sync nothing. | A slow disk must finish by a deadline, or stop signing. The encoding is still a rule. |
| 2f+1 signatures on a checkpoint, apart from the outcomes | It looks like any other certificate. | Of seven nodes one is the emptied one, so two silent liars leave four. They could stall it. |
| **f+1 signatures of the present committee, given on request** | One signer is honest, which is all that a fact needs. It works under version 1 of the rules, and formats stay free. | Only nodes with the same format can help each other. |

We took the last. Only it was built. The signatures are fresh, so a former committee's keys are of no use. The snapshot's block must also chain to an ordinary certificate, and the node's
next outcomes must match the committee's.

It needs all nodes to have checkpoints at the same heights. They already did, since each counts work from block 1 or from a checkpoint. A test now holds them to that.

## What a partial archive means

| | Decision | Why |
|---|---|---|
| The node's own older blocks | They stay, so the archive has a gap and not a later beginning. | They may be among the last copies, and its index still counts up to there. |
| Whether those are of the same history | It first fetches the blocks that follow them, up to a certificate. | A recovery may have left its last blocks out. Below a later certificate it would take them for certified, and could stop the committee with a false proof of a rollback. |
| Who offers | Only a node whose archive is whole. | "Ready" now comes days before "whole". Operators who emptied each node as soon as the last was ready would lose all history, with no fault that anybody could see. Now the fifth finds two offers, and replays everything. |
| `intact` | Not while there is a gap. | We first kept it, since a recovery needs only the archive's end to be safe. But the runbook promises that three intact archives lose nothing, and three with gaps could not bring the others level. The file `INTACT` still means only the end, since answering devices depends on it. |
| A change of committee | A node with a gap is among the f that may be missing, even if it is new. | A newcomer can join in minutes, and 2f+1 of the next committee still have everything. To demand that of all would let a liar block its own removal. |
| Backups and mirrors | They never have a gap. | They are what is left when everything else has failed. |
| Mending | A gap is not damage. If the file that describes it is lost, it becomes damage, and is mended. | Mending goes forwards, at full speed, and asks every peer for hashes. |
| The index | It is built only once the archive is whole. | Only a ledger can make postings. An index that began at the snapshot could serve most news at once, but every query would have to know how far back it looks. That is the next thing to gain. |

## Smaller choices

- **The node starts over** to load a snapshot, within its process. A crash and a success then take the same path, and two ledgers are never in memory. It costs a second.
- **No record of the pieces.** After a restart the node hashes the file, and fetches what does not match.
- **Pieces are handed out in a ring.** Once all have been asked for, idle peers ask again for the oldest. So there is no timeout for a liar to play with, and at most five pieces are wasted.
- **The sender paces history.** Small replies with pauses would need no change to the links, but give 0.4 MB/s at 300 ms. A large reply at full speed fills the queue that votes wait in.
- **A node with an index tries blocks for 30 s first.** Otherwise a node that was off for a minute of a burst would save seconds, and answer no reads for many minutes.
- **A backup's checkpoint is trusted if the backup has the node's key.** From any other folder it needs the f+1 signatures, which each node gathers for its own checkpoints.

## What failed

- The older checkpoints were first removed after the snapshot was put in place. The test that cuts the power at every write found that one could survive, and that the node then chose it once its gap was filled, and replayed everything.
