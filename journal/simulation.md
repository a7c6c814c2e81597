# Simulating whole nodes

**The problem.** A review found four ways for liars to stop the committee, and each needed several things at once: votes withheld
*and* a restart *and* a handover. The lab runs processes in real time, so it gets through a few such coincidences a minute, and cannot
repeat one. We wanted thousands of them, and the same one twice. [The manual](../docs/simulation.md) says what a seed does.

## Virtual time, and repeating a run

CometBFT starts its own goroutines and timers, so it cannot be driven step by step.

| Option | Result |
|---|---|
| `testing/synctest` as it is | Time stands still for good once a goroutine waits for a mutex, and CometBFT holds one while a node waits for a block's bundles. Runs did not repeat. |
| Never wait under a lock | Not ours to promise, and fsyncs could then take no time, which is when power cuts matter. Not built. |
| **`synctest`, built with an overlay on Go's runtime** | A dozen one-line edits. Waiting for a lock counts as idle, nothing is preempted, and all random choices come from one stream. |

We expected schedules that repeat, and runs that do not. Getting exact runs took two more steps: contexts cancel their children in the
order of their addresses, and CometBFT seeds a generator of its own, to choose which vote to gossip. The garbage collector runs only while all else waits.
Six seeds, three times each on a busy machine, then gave the same logs byte for byte.
Two more leaks [came to light later](bugs/957-a-seed-did-not-repeat.md): a `select` starts its timers in the order of their addresses, and the devices read the machine's real uptime.

The price is a second build of everything, about three minutes of CPU once, and edits that name lines of Go's source. Each must match exactly once, so a new
release fails with the line that moved. In return the shipped code has one seam, `peer.Network`, and the simulation's own code needs no locks.

## The disk

Pebble's crashable memory file system was the obvious choice, but code that opens a file with `os` would have gone round it, and each sync copies
the whole file. The nodes have real files on a memory disk, and a wrapper of `disk.OS` remembers what was synced. A goroutine cannot be
killed, so a crash takes an image, cuts the node's network, lets it stop, and puts the image back.

## The cost of a seed

Signatures that the process made itself are known to be good, by an edit to a copy of the library; any other is really checked. TLS handshakes were
then 37% of a seed, since partitions break links. Replacing the curve in the key exchange took 3.8 s to 2.9 s for one large seed. What is left is flat:
CometBFT's polling, timers and allocation. A seed averages 2.1 s of CPU, and 2.9 s with storms of partitions on a crowded machine.

Sending 15 MiB through seven nodes, to reach the limit of one reply, would have cost more than the rest of a seed. So three sizes are shrunk in the build,
which also has every seed prune its window.

## Does it bite?

On the code that the review had seen, 19 of the first 100 seeds halted. Here are the planted bugs, with the first seed that found each. The first four are the review's.
The numbers are from 740a75b, and move with every commit: on earlier ones those four took 29, 82, 99 and 77 seeds.

| Bug | Seed | Fails as |
|---|---|---|
| A handover is made only from a node's own tally of votes | 19 | `halt` |
| Only the first 2f peers to answer are heard | 134 | `halt` |
| Any bundle that the proposer holds is proposed | 20 | `halt` |
| No fetching across a stretch with no certificate | 194 | `halt` |
| A restart forgets the lock | 34 | `unlock` |
| A vote goes out before its fsync | 114 | `equivocation` |
| A wiped node votes at once | 75 | `equivocation` |
| An outcome is signed before its block's fsync | 1 | `loss` |
| A recovery takes the first history that has a vote | 17 | `fork` |
| A late order to recover is ignored (on a later commit) | 115 | `halt` |

Most faults strike near a handover, and half of them at one far node, which is often the liars' only friend. Even so 400 seeds missed the first bug, and the forgotten lock.

- **A liar that is silent everywhere is just a dead node.** Half of the time the liars now help to order blocks, and lie only about certificates. With a restart aimed at the handover, that found the first bug.
- **Check the rule, and not only the disaster.** A forgotten lock forks the chain only with great luck, but it shows in the node's next prevote. Storms of short partitions make such rounds common.
- **Some plots must be spelt out.** With liars that kept to one tactic, 629 seeds missed the late order. Late operators alone did not find it in 140 more, since the liars seldom helped to start the next epoch. Now they help, and then fall silent.
- **Twins must keep up.** Cut off by the network, a twin often could not hear 2f peers, and waited. Now it fetches from everyone, and only its votes and proposals keep to one side.

## What it found

| Seeds | What went wrong |
|---|---|
| 1 in 100 | A power cut during a node's first start left both its record of votes and the mark that says it is new. It then refused to start, for good. Making that record can now be repeated. |
| 1 in 300 | A power cut that tore only unsynced blocks took the archive's mark of being intact. With a liar as well, a recovery then never had enough votes. See [recovery.md](recovery.md). |
| 1 in 1,200 | Only a liar held a handover's certificate, and showed it to the stewards. They ordered a recovery of the new epoch. The honest nodes took the order and stopped voting in the old one, so they could never learn of the new. The order now carries the handover. |
| once | The history index's manifest was cut short just after its list of tables. Pebble opened it, numbered its writes from the start again, and panicked in the next compaction. The index now checks that number when it opens, and is built again. |
| twice | An order given while the last recovery was being cleared away failed, since its folder had gone. Our first fix spared only an order that was being written. The next seed had two nodes clear away a finished order for the next epoch, and that recovery never ended. Each epoch's order now has its own file. |

With all of those mended, seeds 1,001 to 2,800 passed at 0d21e67. They held 1,809 handovers, 581 recoveries, 32,591 partitions, 7,197 power cuts of one node and 905 of all.

Three failures were the simulation's own. The check of locks left out the prevotes of nodes that had once lost a disk, and so missed a quorum that released a lock. Liars that were told to vote again did not: one had seen its twin's newer vote and sat out, and another's lies had left
its links half open. The node that was wiped next was then one fault too many. They now restart, and sign whatever their engine asks.

## Liars that forge

**The problem.** 9,999 of 10,000 seeds were clean, and then a reviewer [halted the committee](halts.md) with votes written by hand. Our liars ran the honest engine, and only
dropped, delayed or garbled what it sent. A twin votes twice, but never chooses who sees a quorum. The slowest network was 120 ms, and nothing looked at the disks.

| Option | Result |
|---|---|
| Script the known attacks | It finds those, and the tests of `internal/order` already do. Not built. |
| Mutate the engine's messages on their way, as ByzzFuzz does | A liar could speak only when its engine does, and an engine is silent in a round that has stalled. Not built. |
| A second connection with the liar's key | A node keeps one session for each peer, so the forger and the liar's engine would displace each other. Not built. |
| **Write on the liar's own links, and mute its engine for one height** | One more seam, `peer.Config.Opened`. The liar stays level with the committee between sieges, and signs outcomes as before. The twins went. |

**Blind draws were not enough.** With a drawn number of rounds, 250 seeds missed the halt in CometBFT. They held 407 sieges, of which 59 left any node locked: other faults cut
most of them short, and a random move undid what the last had built. Sieges now have twenty seconds of their own, and two in three have a goal, which is a number of
locked blocks and nothing more particular. Groups are cut from one ranking of the nodes, so the node that lacks a bundle tends to be the one that is shown a quorum.

**A flood needs a whole plot.** Some 450 seeds, in three tries, missed the unbounded window. The liars kept a friend, who passed its certificates on, or told true news, or stopped
the blocks that they needed. Now a flooding gang helps to order, helps nobody to a certificate, and meets an outage of 40 s.

These are the first seeds that found each planted bug, at ff55670, or at bcc8421 for the last three. Each of those seeds passes without its bug.

| Bug | Seed | Fails as |
|---|---|---|
| CometBFT runs without the workaround for the reviewer's halt | 170 | `halt` |
| A missing bundle is asked only of those who claim it | 156 | `halt` |
| Ordering runs ahead of certificates without bound | 9 | `bloat` |
| Timeouts start afresh at each height | 22 | `halt` |
| Ended links stay in memory | 3 | `bloat` |
| An outcome is signed before its block's fsync | 6 | `loss` |
| A restart forgets the lock | 16 | `unlock` |
| A vote goes out before its fsync | 10 | `equivocation` |
| A wiped node votes at once | 153 | `equivocation` |
| A recovery takes the first history that has a vote | 15 | `fork` |
| Any bundle that the proposer holds is proposed | 136 | `halt` |
| A handover is made only from a node's own tally of votes | **not in 250** | |

That last one took 19 to 99 seeds before, and once escaped 400. Later, the late order to recover was found by seed 55, and news from the first 2f peers by seed 110.
Three planted bugs then escaped the simulation, though each failed an ordinary test. [It now has a plot for each](#three-plots).

| Bug | Escaped | Fails |
|---|---|---|
| A handover is made only from a node's own tally | 600 seeds | `TestLong_AHandoverFinishesWhenOnlyLiarsHoldItsCertificateAndHonestNodesRestart` |
| No fetching across a stretch with no certificate | 300; it took 194 before | two tests of `internal/catchup` |
| CometBFT runs without the workaround for the halt that the simulation found | about 880 | `TestALockKeepsUpWithTheVotes` |

The first patch had also stopped being a halt. A node that waits at the bound on ordering takes up a certificate from the news, and that healed it within a minute. The patch now cuts that path too.

**The first limit on memory measured the simulation.** It saw 190 MB a node. Our own edit to Go's contexts kept every child, and so every link. The next alarm was the record of
files that had been removed. The limits on bytes of disk and on goroutines have no planted bug; they were seen to fail only when lowered.

### What they found

| Seeds | What went wrong |
|---|---|
| once in 150 | Another halt in CometBFT, which one liar of four could make last. It is [worked round](halts.md), and its details wait until the maintainers know. |
| once in 200 | Liars locked one node and fell silent. Timeouts that doubled each round, and differed from node to node, made that a stall of 150 s on a fast network. [They now grow more gently](halts.md). |
| most slow ones | No change of committee was cleared once messages took 0.6 s, since a probe is three round trips and had 4 s. |
| once in 32 slow ones | Both ends of a link dialled at once, and each kept the link that the other had closed, over and over. |
| once in 240 | With 32 blocks uncertified, reminders of votes took 2 Mbit/s. On such a line the one node that could complete the certificates fetched 13 KB/s from each peer. Reminders now thin out. |
| 1 in 200 | A lagging node's window pruned bundles that the node still claimed, so it had to fetch them, and the liar's lane was never slowed. We first blamed the size of a fetch; doubling it left the node 64 blocks behind. The shrunk window makes this common. At real sizes it takes 256 MiB of blocks. |
| once | The same lag, with true claims. One reply of 128 KiB to each round trip of 2.4 s is less than marks a lane as costly. Replies now double while only the trip limits them; 60 seeds that all had a flood and a slow network then passed. |
| 15 of 250 timings of one seed | The one failure in the earlier 10,000 seeds. Peers turn a joining node away until they have invited it, so it fetched backwards. Honest runs stopped at each certificate and counted as short, so after each it waited for the silent liars, twice as long each time. Runs are now long. |

That last seed, 703144 at 84d5379, passed on the machine where we looked for its cause, in all of 22 runs. We do not know what differed. Skipping a few of the runtime's random numbers
keeps a seed's faults and changes its timing, and that found it. At bcc8421, 60 seeds each gave the same log twice, at a load of about 100 on 32 cores.

### Ten thousand seeds

Some 6,000 seeds from 300,001 ran at `e204aeb`, and six failed. After the first fix below, 10,005 from 400,001 ran, and two failed. Each took about 4 s of CPU on 8-core virtual machines.

| Seeds | What went wrong | Now |
|---|---|---|
| 305841, 305915 | A power cut lost a certificate that was only in memory, after the window had been pruned by it. A lagging node could get those blocks from nowhere. | It is made durable first. |
| 305602 | A node on an old disk, whose peers had all restarted, signed against its former self at a height long decided. | It signs nothing below a height that is proved decided. |
| 308186, 403884 | A new node was killed while making its record of votes, found it readable, and lost it to a later power cut. | The record is synced again. |
| 401567 | The wait for silent liars doubled at each stretch of the archive with no certificate. | Each long reply halves it. |
| 305925 | The simulation counted the unread bytes of its own closed connections as the nodes' memory. | It frees them. |
| 307274 | With 1.2 s a trip, a recovery and two handovers did not fit in the time allowed. Each was making progress. | [Mended later](#the-halts-on-slow-networks). |

Each of the others passes with its fix, on the commit on which it failed.

At `1c12c30`, with those fixes and [the third review's](reviews.md#third-pass), about 13,600 seeds from 600,001 ran. None broke a rule of safety. Three failed as `halt`, all slow ones:

| Seeds | What went wrong |
|---|---|
| 600735, 602175 | With 2 Mbit/s uplinks, a second a trip and two flooding liars, a node that had been away stayed 64 blocks behind. Certificates kept coming, but too late for any device that was waiting. |
| 607174 | Three epochs ended, and the next had confirmed nothing when the time ran out, as in 307274. |

## The halts on slow networks

All four seeds repeated on the commits on which they had failed. To tell a fix from luck, we ran each in ten timings, by skipping a few of the runtime's random numbers.
The fixes were put on those same commits.

| Seed | Timings that halted | With the fixes |
|---|---|---|
| 600735 | 6 of 10 | none |
| 602175 | 6 of 10 | none |
| 607174 | 3 of 10 | none |
| 307274 | 7 of 10 | none |

**A node stayed 64 blocks behind.** We expected its peers' thin lines to be full, and they were mostly idle. The node fetches five blocks at a time, so it gained about five in 4 s.
The others waited at the bound, and made one new block for each certificate. So the gap never closed, and a command took over a minute, where a caller waits 15 s.

| Option | |
|---|---|
| Fetch further ahead | Not built. It would suit this network, but liars can outrun a node whose line is thinner still. |
| Keep a command's result for the caller's next try | Not built. Each sync would still take over a minute, for good. |
| **A block that has met the bound waits until certificates reach it** | Chosen. The gap closes at whatever speed the slow node has. |

Peers that have restarted may never show the last certificates, so the old rule returns once none has come for 15 s. The wait therefore cannot deadlock where the bound alone does not, and the model of the bound still applies.

That fix turned four timings of 600735 from a halt or a pass into `bloat`. While ordering waits, both liars fill their lanes, which is 16 MiB in each node, and the nodes reached 34 MB against a limit of 33.5.
A profile showed 6 MB a node in the empty queues of links, and 3 MB in a set of claims for each peer. With those two made smaller, the highest peak in ten timings is 30 MB.

**Three epochs did not fit in 300 trips.** Each new engine began with a wait of 300 ms, and took ten rounds to learn that a trip takes 1.2 s. Carrying the timeouts from one engine
to the next would not help a new node. An engine now starts from the time in which f+1 peers answered its first call. In one timing of 607174, a recovery's decision fell from 58 s to 36 s, and an epoch's first
answer from 46 s to 32 s. Most of the rest is new links, which take three round trips each.

## Three plots

We planted the same bugs in the simulation as it was before its liars forged (84d5379). It found two of them, but only just. The third needs forged votes, and was in the code while it ran 10,000 seeds.
So each now has [a plot](../lab/sim/plots.go), drawn from a source of its own. No check or limit changed.

| Bug | First seed at 84d5379 | Now | The plot |
|---|---|---|---|
| No fetching across a stretch with no certificate | 442 | 2 | Votes on outcomes are lost for some seconds, while large blocks are ordered. |
| A handover is made only from a node's own tally | 429 | 18 | One node's vote reaches only the liars, and it restarts. |
| CometBFT runs without the second workaround | never | 6 | A siege with a fixed plan. |

The handover's bug later escaped 150 seeds. Its plot still reached the case, but seldom: with an ambush forced at every handover, 2 of 12 found the bug. An ambush gave up after five seconds,
which other faults often used up, and the gang's drawn change of tactics could undo it. It now lasts until the handover is certified or the faults end, and seed 78 found the bug. A disaster still often overtakes it.

Making links smaller had a price: the planted leak of ended links, which seed 3 had found, no longer reached the limit on bytes in five minutes of seeds. The simulation now also counts each node's links
that outlive a garbage collection. The most in 200 seeds was under 175, and the limit is 400.

At fd0b297 every other planted bug was found too, the last by seed 274; the leak is found again from 07b831a. Each of those seeds passes without its bug.

## Ten thousand seeds, again

Seeds 800,001 to 810,000 ran at `ff93e29`, after the last change to ordering, and **none failed**. They took six minutes on twenty 8-core machines, at 4.3 s of CPU each.
They held 9,962 handovers, 3,314 recoveries, 19,973 sieges, 1,236 slow networks, 39,108 power cuts of one node and 5,018 of all, and 3,343 plots.

## Starving a node

**The problem.** The planted bug in which a missing bundle is asked only of those who claim it escaped 3,000 seeds. Before the restructuring, 1 of 1,202 had found it.
The patch still takes out the rule, and `TestAMissingBundleIsAskedOfPeersThatDoNotAnnounceIt` fails with it. The liars did not reach the halt, for three reasons.

- **It is narrow.** It needs two liars of seven, three nodes that hold a bundle and do not announce it, a fourth that is locked on its block without it, and a fifth that lacks it too. Only 39 seeds of 240 begin with two liars that forge.
- **The liars gave the bait away.** A liar's own engine fetched it like any other bundle, and then served it to whoever asked. And the gang's drawn lies about fetches could keep it from those who were meant to hold it.
- **A liar that has been caught is skipped** in a height's first lap, for an hour. After its first siege a bait is seldom fetched before round 7, and most sieges have ended by then.

Of the 240, only those 39 were run for each option.

| Option | Seeds that found the bug |
|---|---|
| A plot in place of half the sieges that suit it | 2 of 240 |
| The same, and the bait goes to nobody else | 4 of 240 |
| The same, with patience for the second lap | 7 of those 240, but 4 of 400 new ones. Other faults broke up most laps, and it took time from the other sieges. |
| One more siege, once the committee has got over the other faults | 8 of 240 |
| **The same, and the holders are sure to get the proposal and the bait** | 13 of 240, and **21 of the 400** |

[The plot](../lab/sim/plots.go) runs wherever a forging liar still has a seat, which is one seed in eight. No check or limit changed. Without the bug, seeds 1 to 400 and 1,001 to 1,400 pass.

`outcome-before-fsync` later went unseen, until [bug 255](bugs/255-the-simulation-cut-the-power-too-late.md) was fixed. These are all the planted bugs at `a74749e`, on seeds 1 to 200 (`ALL=1 SEEDS=200 lab/sim/planted/run.sh`). Each first seed passes without its bug.

| Bug | Seeds of 200 | First | Fails as |
|---|---|---|---|
| `ended-links-are-kept` | 104 | 2 | `bloat` |
| `outcome-before-fsync` | 32 | 1 | `loss` |
| `lock-forgotten` | 13 | 7 | `unlock` |
| `cometbft-workaround-2` | 12 | 6 | `halt` |
| `only-claimers-are-asked` | 12 | 16 | `halt` |
| `timeouts-start-afresh` | 12 | 22 | `halt` |
| `ordering-outruns-certificates` | 6 | 9 | `bloat` |
| `vote-before-fsync` | 6 | 10 | `equivocation` |
| `recovery-takes-any-history` | 4 | 15 | `fork` |
| `news-from-the-first-2f` | 3 | 14 | `halt` |
| `handover-only-from-own-votes` | 3 | 42 | `halt` |
| `wiped-node-votes-at-once` | 3 | 160 | `equivocation` |
| `no-fetching-backwards` | 1 | 2 | `halt` |
| `late-order-to-recover-ignored` | 1 | 102 | `halt` |
| `propose-whatever-is-held` | 1 | 136 | `halt` |
| `cometbft-workaround-1` | **0** | | |

With that last bug, seeds 570 and 708 of the next 1,000 halted, and both pass without it. At 2 in 1,200 it is the nearest to escaping, and has no plot.

## Cheaper seeds

A seed had grown from 4 s of CPU to 17 s. We guessed at signatures, but those were remembered already, and the profile of seeds 1 to 8 was flat: system calls 13%, TLS handshakes 12%, the collector 9%, and then thousands of goroutines that wake for a moment.

| Change | Its share of that profile |
|---|---|
| A checkpoint passes over blank pages, where it looked at each vacant row. Real nodes gain too. | 5% |
| TLS signs with a hash. | 2.4% |
| A familiar key's signature is looked up before it is worked out. | 2.3% |
| The heap asks for huge pages. | It cannot be seen there, and is presumably the rest. |

Together they took those seeds from 17.0 s to 11.1 s each, with the same counts of blocks, seconds and faults. That is one run of each, on shared cores, and the changes were not timed singly.
The files also moved from `/dev/shm` to the temporary folder before both runs; set `TMPDIR` if there is memory to spare.

## The planted bugs after the restart

Each patch now names what a seed must draw to find it, such as a disaster and four nodes, and other seeds end at once. The whole list took about 45 minutes on four busy cores, between ff7de98a and d6bb2b48. Each seed below passes without its bug.

| Bug | Seed | Seeds run | | Bug | Seed | Seeds run |
|---|---|---|---|---|---|---|
| `cometbft-workaround-1` | 374 | 50 | | `ordering-outruns-certificates` | 9 | 4 |
| `cometbft-workaround-2` | 16 | 8 | | `outcome-before-fsync` | 7 | 5 |
| `ended-links-are-kept` | 1 | 5 | | `propose-whatever-is-held` | 136 | 17 |
| `handover-only-from-own-votes` | 138 | 28 | | `recovery-takes-any-history` | 167 | 3 |
| `late-node-sits-out` | 370 | 42 | | `rival-orders-both-win` | 167 | 3 |
| `lock-forgotten` | 150 | 16 | | `snapshot-signed-by-f` | 11 | 4 |
| `missed-rounds-are-waited-out` | 6 | 4 | | `timeouts-start-afresh` | 22 | 4 |
| `news-from-the-first-2f` | 214 | 44 | | `vote-before-fsync` | 202 | 51 |
| `no-fetching-backwards` | 192 | 32 | | `wiped-node-votes-at-once` | 226 | 27 |
| `only-claimers-are-asked` | 16 | 5 | | | | |

Three escaped at first.

- **The two forks of a recovery** escaped seeds 1 to 400, in 82 and 43 disasters. A handover is nearly always complete just after it is first signed, so no rival gets between.
  In a new plot, f+1 honest nodes sign one order while the liars hide their votes, and the others have endorsed a higher one. Without a bug, the 40 seeds of 600 that could draw it passed, and 10 of them reached that split.
- **`timeouts-start-afresh`** escaped 41 slow seeds, since timeouts now follow the measured round trip too. The patch now takes that out as well. Its hunt also turned up [seed 77](review-of-the-restart.md), which failed with no bug planted.

## New seeds after the restart

About 400 seeds from 5,310,001 passed at 214331e4, before that plot. Of 3,000 from 5,320,001 at 7d5c6c41, we stopped after 1,736, at about 75 a minute on the machine's spare time.
**Three of those halted for good:** 5,321,082, 5,321,356 and 5,321,500. In each, two liars forged votes, and an honest node that had restarted stayed some rounds behind the other four. None forked.
