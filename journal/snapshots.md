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

## A far node

A node 300 ms away, with commands filling half of its 50 Mbit/s, never rejoined. The line leaves it 2.7 MB/s with which to gain. There were three causes.

| Cause | Change | What that gave |
|---|---|---|
| A call on a new link outlasted the hedge of 500 ms, so two or three peers sent the same blocks. Every peer was also tried in turn, each with a cold uplink. | The hedge allows three round trips more, and far peers are not tried for the sake of it. | Blocks came at about 4.9 MB/s, where they had come at about 3. |
| The fetch ended four replies after the news, however far behind it was. | Full replies do not count. | With the first change, the session began about a second behind, where it had begun some fifteen seconds behind. |
| The engine needs 10 to 17 s to draw level from there, and was sent back to the archives after 10. | It gets 80 round trips more, up to 20 s. | The first session succeeds. |

**It still misses the 60 s that we wanted,** with the brief's membership. Of 90 s, 11 went on replaying its own blocks since the checkpoint, on half a core. That also added 35 MB to the 57 s of fetching, and the session took 19.
What is left to gain:

- Each reply is asked for only once the last has come, which leaves the line idle for a sixth of the time. That is a third of the rate at which the node gains. Replies would have to be asked for by height.
- The engine's first fetches are small, and some are duplicates, so it gets few blocks in its first eight seconds.

## Measurements

`bench/oldnode`, with seven nodes and the load on four cores that other work shared. The machine's load was 80 to 190, so the waits are noisy, and each row is one run. The old code was not run again:
112 s is from another program, with four nodes and a tenth of the load.

| Case | Votes after | Others' p99, in ms: usual; meanwhile; in the next minute | |
|---|---|---|---|
| 1.1 million blocks | 48.8 s | 218; 217; 363 | 26 s for the 149 MB, which is the line's rate; 3 s for its blocks; 4 s to load; 14 s for the blocks since |
| 1.1 million | 49.8 s | 154; 208; 164 | |
| 6.1 million | 34.0 s | 185; 259; 241 | Not comparable. We infer that this ledger ended just after a checkpoint, and mended the program. |
| 6.1 million | 47.5 s | 112; 127; 94 | 40,000 blocks after its checkpoint, as the young one is |
| 3 million members, four nodes | 279 s | 105; 337; 126 | A 1.0 GB snapshot. To fit the disk, the program was changed: no device had paid, and the ledger ended about 0.4 of the way to its next checkpoint. Builds and tests ran on the same cores. |
| Far, 30,000 members, before the changes | not in 60 s | | 27 Mbit/s of commands, by a mistake in the program |
| The same, after the first two changes | not in 90 s | | Likewise. At 25 Mbit/s it caught up in 26 s, and its session was then ended. |
| Far, 30,000 members | 50.2 s | | |
| Far, 300,000 members | 95.1 s | 355; 764; 316 | A test ran on the same cores. |
| Far, 300,000 members | 90.3 s | | |

## What failed

- On a slow network, the blocks could overtake an offer while it was on its way. The node then fetched a snapshot from below its own height, and started over for nothing. Seed 23 of the simulation lost over 20 s to that at each of two handovers, and ran out of time. Such an offer is now dropped. The seed passes at bb0f9042.
- **Seed 4430263 still fails at bb0f9042** (`make sim FIRST=4430263 SEEDS=1`). Messages take 1.2 s each way, and two newcomers come in by snapshot. The old committee decides blocks throughout, and hands over at 378 s, but the new one is not ready at the deadline of 388 s. The newcomers' rounds of catching up take 7 and 14 s for a few blocks, so the cure is probably fewer round trips.
- History first came at a fixed 16 Mbit/s, with a setting for more. On a wide line that was several times slower than the old replay, unless the operator knew of the setting. It now takes a third of the best speed that the node has seen.
- A node took the best offer half a second after the first that had f+1 votes. Liars could keep an old checkpoint on loan at one honest node, and answer first with that. It now waits up to five seconds while any higher offer lacks votes.
- The simulation's liars first offered an old checkpoint under a new name. A node that was made to believe them healed itself, by fetching its history and replaying it, so the planted bug went unseen. They now change the state.
- The older checkpoints were first removed after the snapshot was put in place. The test that cuts the power at every write found that one could survive, and that the node then chose it once its gap was filled, and replayed everything.
- The test of a node that is far behind ran out of its two minutes in two runs of CI, with a load of 100 to 200 on 32 cores. In the second, its set-up took 100 s, and the node itself was whole and indexed 17 s after it started. The set-up now sends its 80 orders from eight callers, and the limit is unchanged. Under the race detector, at a load of about 35, the test took 67 s before and 49 s after (one run each).
