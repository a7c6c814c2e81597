# Snapshots

## The problem

An emptied node replayed the archive from block 1, and counted as one of the two faults until it had. With 300,000 members and a 50 Mbit/s line that took 112 s at a million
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
| The index | It is built only once the archive is whole. | Only a ledger can make postings. An index that began at the snapshot could serve most news at once, but every query would have to know how far back it looks. [A recent index](recent-history.md) later did that. |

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

That still took 90 s with 300,000 members, on a crowded machine, and the aim was 60. Eleven went on replaying its own blocks, which also added 35 MB to the 57 s of fetching, and the session took 19. Three more changes followed.

| Cause | Change | What that gave by itself |
|---|---|---|
| Each span was asked for only once the last had come. | A reply begins with the certificate of its last block. So the node reads that as it arrives, and asks for the next span two round trips before the end. | Seven spans of 8 MiB over 20 Mbit/s, in virtual time: 28.7 s with no lead, and under 24.4 with it. The line allows 23.5. |
| The line was idle while the ledger loaded. | The node fetches up to five spans into memory meanwhile. | Not timed alone. In one run, 12 s of loading were followed by 12 s of catching up. |
| Nearly every call dialled a link first. | [Spare links](#spare-links) | Not timed alone in this case. |

To ask early, we also considered a new call that tells where a span would end, and fetching the stretches between certificates from all peers at once, as pieces are. Both change the protocol, so neither would help during an upgrade, and neither was built.
We also considered adding early blocks straight to the archive. A node must first decide whether a handover that it was shown is a lost one, and a frozen node's archive may not grow, so they stay in memory.

The first version gained almost nothing at 20 Mbit/s (28.0 s). Two replies that share a line each come at half speed, so the node took both peers for slow, and asked others for the same blocks. All spans now count towards one rate.

The session still took 12 s to draw level, in the one run whose log we read. The engine's first fetches are small, and some are duplicates. That is what is left to gain.

## Spare links

Seed 4430263 of the simulation missed its deadline: at 1.2 s each way, two newcomers took over 80 s to join by snapshot. Fetching spans early did nothing for it, since each reply was a few kilobytes.
Its log showed every step taking 7.2 s, which is three round trips. Each topic has its own link, and a call that is given up ends its link, as every wait for news does. A call for offers also ran out its five seconds before a new link could bring any.

| Option | Against | |
|---|---|---|
| Carry all calls on a pool of links with no topic | It changes the wire format, and a slow call would hold up others. | not built |
| Finish the handshake, and name the topic later | The listener must close a connection that says nothing. | not built |
| Keep one spare link for each topic that the node is about to need | Up to seven more links to each peer while it rejoins, and one afterwards. Only peers that are over 50 ms away get them. | **chosen** |

With that change alone, a newcomer had its snapshot 23 s after it was first probed, where it had taken 60. The seed's two handovers ended about 75 s before the deadline.

Seed 77 then failed in a like way, for another reason. Before an accepted loss, only the handover proves a block. A newcomer fetched a whole span from each of seven peers in turn, and threw each away, before it began to work backwards. It now turns back at the first.
Newcomers took 72 s to catch up in that seed, and now take 19 and 36. Working backwards still fetches all but the oldest run twice, which a new mirror pays after an accepted loss.

Pieces were left as they are. With one on its way from each peer, they fill 50 Mbit/s up to a round trip of about half a second.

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

These later runs are of 2b344df1, unless a row says otherwise. All but the last two had six or eight cores to themselves, and shared a disk with two other committees. The far case's usual wait is high, probably because checkpoints fall within it.

| Case | Votes after | Others' p99, in ms: usual; meanwhile; in the next minute | |
|---|---|---|---|
| Far | 34.1 s | 300; 58; 125 | |
| Far, d2daf9ed | 48.1 s | 374; 124; 1,964 | Run once, between the rows above and below. So half of the 90 s was the crowded machine. |
| Far | 30.2 s | 326; 50; 111 | |
| Far | 31.3 s | 273; 56; 81 | |
| 3 million members, four nodes, 1 million blocks | 395 s | 39; 42; 38 | Every device had paid, and the ledger ended 0.9 of the way to a checkpoint. The snapshot is 1.53 GB. Nothing was changed to lower the wait, so the earlier 337 ms was most likely the shared cores. |
| Far, on four shared cores at a load of 70 (f867fc82) | 39.7 s | 284; 216; 469 | |
| 1.1 million blocks, on four shared cores | 44.5 s | 79; 115; 112 | It was whole after 458 s, and indexed after 572. A restore copied for 7 s; that node voted after 4 s, and was indexed after 128. |

## What failed

- On a slow network, the blocks could overtake an offer while it was on its way. The node then fetched a snapshot from below its own height, and started over for nothing. Seed 23 of the simulation lost over 20 s to that at each of two handovers, and ran out of time. Such an offer is now dropped. The seed passes at bb0f9042.
- History first came at a fixed 16 Mbit/s, with a setting for more. On a wide line that was several times slower than the old replay, unless the operator knew of the setting. It now takes a third of the best speed that the node has seen.
- A node took the best offer half a second after the first that had f+1 votes. Liars could keep an old checkpoint on loan at one honest node, and answer first with that. It now waits up to five seconds while any higher offer lacks votes.
- The simulation's liars first offered an old checkpoint under a new name. A node that was made to believe them healed itself, by fetching its history and replaying it, so the planted bug went unseen. They now change the state.
- The older checkpoints were first removed after the snapshot was put in place. The test that cuts the power at every write found that one could survive, and that the node then chose it once its gap was filled, and replayed everything.
- The test of a node that is far behind ran out of its two minutes in two runs of CI, with a load of 100 to 200 on 32 cores. In the second, its set-up took 100 s, and the node itself was whole and indexed 17 s after it started. 257553b2 then sent its 80 orders from eight callers, which changed a test that had failed, and is undone.
  A profile showed that each node encoded every large order four times more than it needed, which was about a fifth of its work for one, and is mended. Under the race detector at a load of 87, the test takes 58 s on four shared cores. With three committees on those cores it took 116 s, so a machine that is starved enough can still fail it.
- The test of a recovery with nodes that lack history failed when a donor was still starting, and 11dd2c21 had it wait for the donors. That is undone too. A node whose offers lack votes now goes on asking the missing peers for five seconds. An eager node that was empty also skipped the question if it lacked 32 blocks or fewer, which that option never meant.
