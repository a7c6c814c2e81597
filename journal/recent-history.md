# Recent history

## The problem

An emptied node [voted after 45 s](snapshots.md), but refused every read of the index until it had fetched and replayed all its blocks. By arithmetic that is nine and a half hours for each year of trade.
Nearly every sync asks for news, so until then the node did only half of the main job.

The aim was a recent device's whole sync within ten minutes, and within 1.5 times as long at 6 million blocks as at 1 million, with the other nodes' p99 wait within 1.5 times the usual.

## Where older postings come from

We first meant to index the skipped blocks as they came, since they already come newest first. **That cannot be done.** Only a ledger can say which of a block's entries were confirmed, or what dues and advances it caused, and a ledger does not run backward.
Only the last option was built, so the other figures are arithmetic from 44 GB of archive a year and 16 Mbit/s.

| Option | Until it has 14 days | Against |
|---|---|---|
| Index only from the snapshot forward | 14 days | A snapshot is hours old, so a device that synced yesterday is refused. |
| Also fetch a monthly opening, and replay from it on a second ledger | 15 to 46 min | It serves nothing older until that replay ends. It takes a second snapshot and a second ledger. |
| Keep a checkpoint for each day, and replay the days newest first | over 30 min | Each day costs a snapshot of 150 MB. |
| Copy a peer's index files | | No two nodes have the same bytes, so nobody could vouch for them. |
| **Fetch postings, newest first, where f+1 peers agree on their hash** | 5.5 min, measured | The node answers on its peers' word, as it already does from a snapshot. |

A posting is a small part of its block, which also has a key, a signature and hashes.

## One index or two

The index is made of generations that do not depend on each other, so one can be put in front as easily as behind. We could have gone on in that way to the first block, and dropped the replay.

We kept the replay, and made the recent index a second one that is thrown away. The whole index then keeps its format, its sheets of balances and its pointers into the archive. An audit still compares it with the archive,
nothing that a node keeps for good rests on its peers' word, and released data needs no migration. The price is a second index's disk and memory during a rebuild, which we did not measure.
The recent index lies inside the whole one's folder, so an older release that discards the index in a recovery discards both.

## Smaller choices

- **Cursors hold a posting's number, and no checkpoint says how many there have been.** Adding that would change what nodes sign. So the recent index counts from 2^39, and learns the difference from its first excerpt. Until then it refuses any page that has a cursor.
- **An excerpt is cut by bytes, and not at a block's end,** since nothing keeps a block's postings within one message. The oldest block then counts as lacking.
- **An excerpt names the outcome that it leads to.** After an accepted loss, two liars and one honest node of the old history would otherwise be three.
- **Recent postings go before old blocks,** and the two never share the line. If peers give no excerpt, as older releases do not, the blocks go ahead.
- **A rush holds up each step for 20 s at most.** Ten members can fake a rush, and could otherwise keep an archive from ever becoming whole.
- **`/readyz` and "to spare" still wait for all history,** since scripts empty the next node by them. `/readyz?for=syncs` is the new, earlier answer.

## A refusal that told too much

The first version refused any query that named a confirmed spend which the recent index lacked. Anybody may name any spend, so a member could have bisected a stranger's log, which is [bug 250](bugs/250-any-member-reads-any-devices-tip.md) again. We saw it by reading, before it was merged.

| Option | Against |
|---|---|
| Refuse unless every spend is found, and is the account's | It refuses each payee that has a receipt still open. |
| Refuse a key for a while after its first refusal | It only slows the search, and turns honest devices away. |
| Fetch the whole answer from a peer | It needs a new call, with its own liars and bounds. |
| **Guess that the spend is not the account's, and answer only if f+1 peers sign that** | A payee with an old receipt costs every peer a look-up before it is sent elsewhere. |

With the last, a refusal depends only on what the asker may know, unless fewer than three peers can sign. A node never co-signs a guess.

## Measurements

`go run ./bench/oldnode -cases young,old`, with 300,000 members, 100 syncs a second and 50 Mbit/s. Seven nodes and the load shared six cores of a 32-core machine whose load was 30 to 140, so the waits are noisy.
The recent device has missed a day of trade, and asks for its news and the fate of a receipt from the start of that day. Two other nodes sign the answer. The rows are in the order in which they ran, and the first two are from before the guess was added.

| Build | Blocks | Votes, s | Serves that device, s | Has a grant's lifetime, s | Others' p99, ms: usual; until it votes; afterwards |
|---|---|---|---|---|---|
| new | 1.1 million | 46 | 100 | 165 | 70; 192; 167 |
| new | 6.1 million | 44 | 113 | 326 | 164; 196; 118 |
| c4293c5a | 1.1 million | 43 | | | 50; 82; 50 |
| new | 1.1 million | 42 | 92 | 152 | 76; 79; 89 |
| new, as the load rose to 143 | 6.1 million | 64 | 165 | 402 | 729; 793; 643 |
| c4293c5a | 6.1 million | 43 | | | 60; 69; 61 |
| new | 6.1 million | 43 | 112 | 334 | 961; 104; 143 |
| new | 1.1 million | 45 | 99 | 162 | 71; 107; 139 |

Two earlier runs of c4293c5a shared their cores with builds and with the making of a ledger. They voted after 46 and 43 s, with waits of 161; 664; 887 and 59; 503; 148. That build served the device only once it had its whole index, which [took 572 s](snapshots.md#measurements) at 1.1 million blocks.

- **Ten minutes is met** in every run, even for a whole lifetime of history.
- **The old ledger took 1.13, 1.80 and 1.12 times as long** as the young. The second pair ran on a far busier machine. A whole lifetime takes twice as long, since the young ledger is only three days old. No older ledger has more to fetch.
- **The others' p99 is probably over its target** while excerpts come. In the three runs with a quiet start it was 2.4, 1.2 and 2.0 times the usual, where the old build's was 1.0. We suspect that this is because all six peers make each excerpt to hash it, on cores that they share here. Asking only three at first would halve that, and was not tried.

We did not measure 3 million members, a rebuild during a rush, or a restored node. A federation has ten times the postings, so by arithmetic a day of them takes some eight minutes after the node votes, and a lifetime three quarters of an hour, unless its line is wider.

## A federation's disk

`CGO_ENABLED=0 go test ./internal/store -run - -bench kEveryday -benchtime 1x -v -blocks 800000 -members 3000000` stores two days of blocks, each with ten small syncs. One run gave 2,145 bytes a block of archive, and 1,550 to 1,600 of index.
A year has 158 million blocks, so that is 340 GB and 250 GB. The fifty syncs a second are our assumption: ten times the members, each trading as in [the first projection](growth.md).
