# Coming back, and joining late

## The problem

A restored backup looks just like a current disk. The engine keeps only a window of recent blocks, so it cannot bring a node
back from far. And two of the six peers may lie about anything.

## One way back

We could have had a path for each case: a clean restart, a torn tail, an empty disk, a new node, a handover. There is one,
because a node cannot tell most of them apart, and because the path that every restart takes is the one that gets tested.
A handover is a catch-up with nothing to fetch. The price is a round trip to 2f peers at each start.

| How to trust a peer's blocks | |
|---|---|
| Fetch each from f+1 peers and compare | three times the bytes; kept only for mending a hole, where there is no outcome to chain from |
| Apply them to a copy of the ledger, and compare outcomes | a liar can make the node do the work, and a copy of the ledger costs memory |
| **Hash them into outcomes, up to a certificate** | chosen: an archived block carries its results' root, so this needs no ledger |

A certified block needs no signature checked again, nor does one from the node's own archive. Replay still follows the hash
chains and compares the results, and `audit` checks everything.

A liar can also serve true blocks, slowly. So a node asks whichever peer last served the most bytes a second, and asks the
next as well after half a second.

## Three traps

All three were found by thinking the cases through, not by a failure.

- **A true certificate that nobody can serve.** A liar can put five votes together where no honest node has, show the
  certificate, and then withhold the blocks. A node that insisted on fetching up to it would never start, while the others
  might need its vote. So it starts the engine anyway, and uses that height only as a floor below which it answers no client.
- **After all seven are killed,** the newest certificate on any disk may be 256 blocks old. A node that showed it to clients
  would have them read the past. So its own last block is a floor too, until it has been certified again.
- **The handover block.** If a node stopped the old engine as soon as it had applied the handover, slower nodes might never get
  that block, and it would never be certified. The old engine runs on until it is, and its further blocks are dropped.

## Joining late

A node needs the whole archive in the end, and its index can only be built by replaying it. So a checkpoint does not shorten
the job. It shortens the time for which the committee is a node short.

| | |
|---|---|
| Replay only | simplest, and still the fallback; a year of history is tens of gigabytes to fetch first |
| Start the store from the checkpoint, and fill in behind | the archive and the index would have to allow holes, and every read would have to know |
| **A second ledger in memory, until the store arrives** | chosen: the store is unchanged, and an interruption loses nothing that matters |

The digest needs 2f+1 signatures, but a wiped node with two liars has only four peers that would give one. So nodes sign each
other's checkpoints as they make them. For that they must choose the same heights, and the rule counts work in blocks and
looks at no clock. The digest lists a hash for each 4 MiB, so a false chunk costs one chunk.

Two guesses were wrong. We first took a head start only when it skipped 5,000 blocks, but a burst can put 25 million spends in
400. And a test with liars showed a peer dropping a checkpoint for a newer one between offering and serving it; a node
now tries again with the newer.

## Measured

`bench/come-back.sh`, after a burst of 25 million spends on a ledger of 225,000 devices, a quarter of full size. Seven nodes on
one quiet 32-core machine, over loopback, with their files in the page cache; six runs at 28ccbe7.

| Until | Least | Most |
|---|---|---|
| all seven, started at once, answer | 1.6 s | 2.2 s |
| one that was killed answers | 1.0 s | 1.6 s |
| one that was wiped answers, from a checkpoint | 1.0 s | 1.6 s |
| the wiped one has replayed and indexed it all | 4.5 s | 7.1 s |

Three of the histories had about 410 blocks and three about 1,570, for the same spends. The last row took 4.5 to 5.6 s for the
first and 5.4 to 7.1 s for the second.

## What is left

- A node whose index is damaged replays its whole archive before it takes part. It takes no head start then.
- A node that is already running does not take one either, however far behind it finds itself.
- Just after most of a committee is replaced at once, no checkpoint has 2f+1 signatures of the new one, so newcomers replay.
- A node that starts empty follows the handovers from the charter. If five keys of a retired committee were stolen, and
  it reached only the thieves, they could show it a rival handover. Its `seeds` should name present nodes.
