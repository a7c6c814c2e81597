# The last trials

The soaks, markets, planted bugs and fuzzers of version 2, run by a model that had written none of the code.

## The second reading of the fix for bug 1740

162f7bdf has a node end its round once f+1 peers have said for 1 to 2 s that they are in a later one. We read it beside CometBFT v0.40.1's state machine and ticker.

**Can it break safety?** No. On that timeout CometBFT precommits a block only if it holds a quorum of prevotes for it, and otherwise precommits nothing and keeps its lock.
It ignores a timeout of a round that it has left, or of a height that it knows to be decided. The signer guards each vote as before.

**Can liars drive the rounds?** No. One of the f+1 is honest, so the rule takes a node no further than an honest one has gone. That one got there by a quorum, or by a leap, which happens only in a height's first lap.
With one honest leaper, liars can cut a slow proposer's turn short at 1 to 2 s, in that lap alone.

**Does it leave a like halt?** It made one, [bug 1860](bugs/1860-liars-draw-a-node-out-before-its-prevote.md), which we found by trying to prove that it did not. Take the lowest round that holds an honest node.

1. If f+1 honest nodes are ahead, the rule moves that node on.
2. Otherwise no later round has a quorum. If a node that is ahead left on a quorum of this round's precommits, gossip brings those to the rest.
3. Otherwise each left by a leap or by the rule. If each cast both votes first, the 2f+1 honest nodes make both quorums.

The third step held for the leap, but not for the rule, which could skip the prevote. It holds for both now. This is an argument by reading, and no model checks it.

**That fix's own test was wrong.** On unchanged code it failed 5 of 30 runs, each time with the node in round 3. It waited to see round 2, but the node rightly leaps over that round when its proposer is absent and the next turn is its own.
Keys are random, and so is the order of turns. The test now accepts round 3 only if that is the node's own turn.
It then passed 40 runs of 40. Another model checked that it still fails without the rule.

## What was run

Most of it shared eight cores, and the rest five. The code changed meanwhile, so only the runs at e159cf64 came after all three fixes. "Early" is c289e1d7 with the fix for bug 1860.

| What | Seeds, and commits | CPU for each | Result |
|---|---|---|---|
| 60 soaks | from 9610001: 11 early, 8 at 03e5b377, 25 at 25211250, 16 at e159cf64 | 70 to 175 s | 58 held. **9610013 and 9610018 broke `eventually_confirmed`.** |
| 40 markets | from 9620001: 8 early, 4 at 03e5b377, 20 at d7bcf630, 1 at 25211250, 7 at e159cf64 | 40 to 70 s | All held. |
| 10 markets of 30 accounts | from 9630002, at e159cf64 | | All held. |
| The lab's 42 planted bugs | early | 60 to 300 s | 38 were caught, and **4 were missed.** With no bug the run was clean. |
| The simulation's 9 planted bugs in `internal/consensus` | early | 1 to 4 minutes, if caught | 8 were caught, and **1 was missed.** Its other 10 were not run. |
| 2,119 seeds of the simulation | from 5400001, at 03e5b377 | | **5401054 halted:** [bug 1861](bugs/1861-only-the-outgoing-nodes-had-the-handover.md). |
| All 40 fuzzers | 22 for two minutes at 03e5b377, 18 for one at 87b7c106 | about a minute | Nothing in 15 million inputs. The fuzzer of gossip got through only 9,505. |

### The two soaks

9610013 showed [bug 1862](bugs/1862-two-long-rests-with-no-call-between.md).
In 9610018, 37 actions were unfinished at the deadline. Blocks came steadily, and the backlog was still shrinking. The nodes had run for 88 s and waited 2,542 s for a processor, so we blame our own overload, though we did not rule out bug 1862.
We had run the fuzzers beside them in the idle class, believing that they would yield. But Linux shares a core between terminal sessions first, so they took two cores of the eight.

No other promise broke. Each seed was run once more after the fix, at 25211250, and held. That shows little, since the load was lower too, and 9610013 had also held in its run with logging.

### The four planted bugs that the market missed

They are `market-dues-after-closing`, `market-made-good-twice`, `market-pay-out-from-the-limit` and `market-pay-out-misposted`. The ledger's transcripts catch all four.

The market's steward gives its orders in turn, and on a busy machine it gets through only one or two turns. **Only 8 of the 40 markets ordered a payee made good, and 24 a pay-out.**
We first blamed the lost quorums, but a market with one liar and no outage (9630001) got no further.
With `--accounts 30`, on a less busy machine, the steward went round several times. The judge then named the expected promise for each of the four, in one run each at e159cf64, and none with no bug planted.
So we added the ten small markets above, all of which ordered payees made good.

The script and the market are unchanged, and the misses stand. The cure would be a steward that finishes its round whatever the clock says, which we had no time to test.

### The planted bug that the simulation missed

We stopped the hunt for `propose-whatever-is-held` at about seed 1,020 of 2,000, after 18 minutes. [It was always rare](checks-after-the-fixes.md), at two or three seeds in a thousand, and we do not know whether any seed still finds it. Four tests of the mempool catch it.

| Caught | First seed | | Caught | First seed |
|---|---|---|---|---|
| `cometbft-workaround-1` | 168 | | `only-claimers-are-asked` | 40 |
| `cometbft-workaround-2` | 6 | | `timeouts-start-afresh` | 22 |
| `lock-forgotten` | 150 | | `vote-before-fsync` | 6 |
| `missed-rounds-are-waited-out` | 6 | | `wiped-node-votes-at-once` | 26 |

These were built with `CGO_ENABLED=0` and `-tags grpcnotrace`. **A seed takes another course in such a build than under `make sim`.**
Our first trial of the fix for bug 1861 passed for that reason alone, which we noticed only by comparing the two logs.
