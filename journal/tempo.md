# The tempo: far nodes, slow disks and slow liars

## The problem

Every limit in the node suited nodes 30 ms apart with quick disks. At the burst's rate, a sync waited 17 s or more if nodes were 300 ms apart or an fsync took 0.3 s, and slower disks met the fixed 15 s for a confirmation.
No answer was wrong. Reading the code showed four causes.

- The door aimed at 800 ms in the node. Where an unloaded confirmation takes longer, its room shrank to 48 commands.
- A node's window of bundles shrank to 32 KiB if they took over 250 ms to spread, even when that was only distance.
- The next block waited for six fsyncs: the proposal, the bundles, the prevote, the lock, the precommit and the decision.
- CometBFT drops a message that comes early, so its gossip had every peer pass on every vote and block. That was much of a node's CPU for a small sync.

With a one-way trip d and an fsync D, a block needs 3d + 2D. A sync that just misses a block waits for two, and for 3d + 2D more to spread and to be certified, and a device 50 ms away adds 0.25 s.
So the least p99 is 9d + 6D + 0.25 s: 1.6 s at 300 ms apart, 2.2 s at 0.3 s an fsync, and 12.4 s at 2 s.

## Results

All runs had real payments and passed the checker. They ran on an otherwise idle 32-core machine, but two to four at once, and the lab noted that most were short of processors. Each is one run, of `bench/run.sh`.

| p99 wait, ms | Before | After | After, with packed entries and the client's quicker second try |
|---|---|---|---|
| `far-apart` | not finished in 90 s | 1,870 | 2,427 |
| `one-far` | 32,836 | 1,685 | |
| `slow-disks` | 19,806 | 2,748 | 2,502 |
| `slowest-disks`, for 45 s | 46,519 | 12,324 | |
| `lie-slow` | 2,600 | 2,393 | 1,441 |
| `lie-split` | 1,825 | 1,900 | 1,137 |
| `lie-withhold` | 1,090 | 1,074 | 1,058 |
| `lie-flood` | 2,453 | 2,265 | 973 |
| `lie-hoard` | 2,362 | 1,719 | 1,020 |
| `lie-rubbish` | 1,678 | 1,625 | 1,073 |
| `lie-junk` | 921 | 888 | 903 |
| `lie-greedy` | 579 | 628 | |
| `lie-yes`; `lie-empty` | | | 1,158; 564 |
| flood, withhold and greedy together | 10,730 | 8,681 | 3,212 |

The last column also has the rules against late proposers and caught liars, so those gains were not measured apart. With liars, the wait is now mostly that of a device which asked a liar first:
150 ms to shake hands, 350 ms of patience and 400 ms for the second try.

The final code, at 1b5ce478, also skips a proposer as soon as its link ends, and blames a liar for the bundles that it withheld. With fewer runs at once, `far-apart` gave 1.72, 1.70 and 1.71 s, `one-far` 1.53, `slow-disks` 2.52, 2.49 and 2.52, and 36 s of `slowest-disks` 12.4, 12.3 and 12.4.

With one node dead and one `lie-slow`, `federation.json` at a scale of 0.008 and a time scale of 0.04 gained little. In three alternating runs, 99% were informed after 3,897, 3,960 and 3,956 ms before, and 3,895, 3,756 and 3,967 ms after.
With no fault it was about 2,900 ms. We think that the rest is devices on slow links that asked the liar first, but did not check. A node's CPU fell by 18%.

Small syncs at 2,000 a second, with nodes 30 ms apart, alone on that machine, in three alternating runs:

| | Before | After |
|---|---|---|
| A node's CPU for a sync, µs | 719, 725, 695 | 576, 530, 560 |
| Of that, consensus, links and the scheduler, by profile | 275, 273, 246 | 132, 119, 132 |
| Bytes between all nodes for a sync | 4,165, 4,211, 4,240 | 2,242, 2,216, 2,213 |
| p99 wait, ms | 415, 401, 397 | 566, 463, 463 |

The longer wait is the price of a block every 100 ms. At first it also made a third of the devices ask a second node, so the client's patience on a quick link grew by 75 ms.

## What to measure

| Measure | |
|---|---|
| How long confirmations take | Not built. It includes the queue, so a loaded node would let in more still. |
| The quickest that a bundle has lately spread | Not built. A standing queue raises it each time that it is forgotten. |
| The round trip to whichever peer completed the quorum | Not built. A liar can seem far. |
| **The round trip to the nearest quorum, the node's own fsync, and the time from its precommit to the decision** | Chosen. The last shows other nodes' slow disks. |

Liars can make these too low, by being quick and then withholding. The committee then has the old limits, and timeouts that grow with each failed round.

We first stretched the links' windows, and the target for the uplink's queue, by the same round trip. But that includes the queue, so on a thin line each would have raised the other.
The windows now follow the shortest round trip since the links were last quiet, and the target is fixed.

## Fsyncs

We aimed at three for a block, and have four: two that the next block waits for, and two for the archive. With quick disks the decision takes a fifth, since the outcome is ready before the next prevote.

| Way | |
|---|---|
| Sync the log and `last-vote` at the same time | Not built. A power cut can keep the record and lose the lock, which looks like damage. If that befell three nodes, the height would never end. |
| Sync the bundles only before the precommit | Not built. A node could lock on a block whose bundles a power cut then takes from all its holders. |
| **Put the vote's record in the log** | Chosen. `last-vote` is still written each time, but seldom synced. |
| **Record no proposal that directly follows a vote** | Chosen. A node that has crashed gives up that turn. |
| Record no first prevote either | Not built. It would make three. But a restarted node could not prevote there, and nodes of 1.0.0 would wait for that vote for ever. |
| Sign the outcome before `INTACT` is synced | Not built. It would make three too. But a power cut and a damaged last block would leave an archive that claims to be intact ([102](bugs/102-intact-without-its-end.md)). |

At first the node could not tell a torn end of the log from a damaged one, within its last 16 votes. That was [bug 1520](bugs/1520-damage-hides-the-last-votes.md). [Bug 2072](bugs/2072-a-node-forgets-its-last-votes.md) has since put the sync of `last-vote` back, which makes six.

Two things hung on the decision's fsync. A joining node learns from decided blocks how high a certificate can be, so an outcome is signed only once its decision is durable.
And a node waited for a peer to show it the block at its archive's height, which after a power cut no log may have. It now starts from the block before.

## Dead and late proposers

A skipped turn still took two steps, in which all voted for nothing. Starting at a later round without those votes would halt a committee whose nodes disagree on who is dead.
If all nodes left the round at once, one that was wrong would time out early and blame the next proposer. So only the next proposer leaps, and the others follow when its proposal comes.
Such a round may never get a quorum of votes, which [halted a committee](bugs/1740-a-returning-node-waits-in-a-deserted-round.md) until a node that is left behind could end it too.

[Timing proposals](thin-links.md#what-we-deleted) had been tried and deleted, since it hit honest nodes on thin lines. It is back in another form: the time ends when the proposal arrives and not when its bundles do,
and only an average over several turns counts. A liar that knew this rule would still gain 80 ms in each of its turns. The lab's holds its proposals for 250 ms, as before.

## What failed

- The test of [269](bugs/269-broken-links-leave-a-sync-waiting.md) failed with the first fix, as its page says.
- `TestLong_TwoLiarsCannotUseUpThinLinks` once stayed at its second height for a minute, under the race detector on starved cores. We then stopped the windows from stretching with their own queue, and bounded the wait before gossip.
  Neither was shown to be the cause. On one core it has since passed seven times in 19 to 50 s, and the old code six times in 20 to 44 s.
- Of 500 new seeds of the simulation, one failed: 4430263, at 1b5ce478. On a network with round trips of 2.4 s, two new nodes that came in by a snapshot were not ready for their handover within two minutes. Blocks were being decided meanwhile.
