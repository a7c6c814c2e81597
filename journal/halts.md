# Five ways to halt or bloat the committee

## The problem

Of 10,000 seeds of the simulation, 9,999 were clean, and nobody had forked the committee. Then a reviewer wrote the liars' votes by hand, and stopped it or filled
its disks in five ways, all within the fault model. A sixth finding judged commands by the wrong time. The simulation's liars had only withheld, repeated and
duplicated what an honest engine says. [They now craft their votes](simulation.md), and at once found a further halt, and
[several stalls on slow networks](bugs.md).

Three of the faults are in CometBFT. Its maintainers have not been told, so this page gives no details of them. We did not fork it. Each has a workaround in
`internal/consensus/comet/workarounds.go`, and a test that runs CometBFT without it and fails once an upgrade has mended the fault.

The rest were shortcuts of ours. Each time, the fix was the textbook's rule.

## A missing bundle

A node asked for a bundle only from its proposer and from peers that claimed it. But a node that fetches a bundle in order to vote does not claim it. So two liars' false claims
hid the three honest holders of a locked block's bundle, for as long as they liked.

Believing claims only from f+1 peers cures that case. We chose the wider rule: claims only say whom to ask *first*, and after 200 ms any peer is asked. A peer's
record of slowness is capped, so its turn always comes soon.

## Timeouts

Each height began with a wait of 300 ms, and added 50 ms a round. With messages that take 1.2 s, a height needed so many rounds that its block's time was
stale, so its proposer left it empty. Blocks kept coming, which is all that the simulation checked, and no command was ever in one.

| Rule | What happened |
|---|---|
| Double each round, and carry over all but f rounds (`863988e`) | With 2.2 s a trip, the first block took 43 s and each later one 6.5 s, in round 0. But on a 25 ms network the simulation found a stall of 150 s. Liars can make a height take a lap of rounds, and the growth was carried into the next lap. A node that had carried more than its peers also ended each round late, and missed its own turn. |
| Carry over whatever sufficed, and let it decay | Not built. Two dead proposers would raise it by three steps in each lap. |
| Grow by half. Carry over what the node's own votes show to be needed, and rounds beyond a lap (`4a34de2`) | A review starved it. One honest node was 300 ms slow. Liars voted nil at once on every honest proposal, so the others stopped waiting for that node, and then had their own empty block decided quickly, within the lap. In 402 blocks, 5 of 596 commands got through. |
| Grow whenever a block leaves out a bundle that has waited, as PBFT does | Not built. Liars can always have such a bundle, and would raise the timeouts on a fast network. |
| **Grow by half. Start each height a step higher if the last needed a second round, and otherwise a step lower, but keep what the node's own votes show to be needed** | Chosen. Under that attack commands flow after 5 s. |

Liars propose first at only two heights of seven. So by themselves they add two steps in each lap while five come off, and they cannot take off more than two while honest proposers fail.
The node's measure is the time from its prevote to the decision. That is two trips, and it keeps timeouts steady on a slow network, where the steps alone would fail every other height.
The wait that ends a round carries nothing over. A block's time may be older by twice what has been added.

## Ordering ahead of certificates

The engine keeps each block until it is certified. With one honest node down, liars voted for blocks and signed no outcomes: 1 GiB of disk in 48 s.

| Way | |
|---|---|
| Allow only empty blocks beyond a bound | Liars can still have 40 of those made each second. |
| Have the engine refuse to vote beyond a bound | The chain that picks a recovery's history has no certificates, and would stop for good. |
| **The node applies at most 64 blocks beyond a certificate** | Chosen. The engine already stops voting when its blocks are not taken. |

A bound can deadlock. A peer that has restarted does not answer reminders about blocks that it has certified, and until now a later certificate always stood in for those.
So certificates in the peers' news count too, and the bound is twice the gap between two news. At first a node took only their height. A review had liars show certificates that
only they kept: the others pruned their windows, and a node that had been away could never fetch those blocks. A certificate now counts once it is stored. Most are kept only in memory,
and the simulation then lost one to a power cut, with the same result; so the latest is made durable before the window is pruned. [The model](../model/ahead.pml) fails without any of these.

The bound also uncovered a fault that gossip had hidden. CometBFT cannot be handed the first block of a chain that starts above height 1, and peers that wait at the bound do not gossip it.
So a node that missed the block after a handover stayed there, in 2 of 200 seeds. We first replayed that block as votes and a part, and a review showed that votes which a node has
already counted move nothing. The node now saves the block and starts its engine again.

### A bound in time

64 blocks can be 95 s, since liars choose what a block costs. A review filled theirs with orders of 193 signatures, which took 4.4 s to check. A node that had restarted
came back 40 blocks behind and never gained, so confirmations stayed 50 s late.

| Way | |
|---|---|
| Do not check signatures that cannot count | Not built. Checking would need the ledger's state, and liars would pick the next costliest command. |
| **Cut batches by bytes too** | Chosen. One core had been given all the costly orders. But by itself it left a node with two cores 52 blocks behind peers with eight. |
| Wait for a late certificate, however long | Not built. Peers that have restarted may never show it. |
| Wait 15 s for it | Where certificates come only in the news, 200 blocks took 66 s. |
| **Once a certificate is 1 s late, wait until certificates catch up, none has come for 5 s, or 15 s have passed** | Chosen. The slow node was at most 5 blocks behind. The wait always ends, so the model still applies. |

The wait, and the bound, now come before a block is verified, so three fewer blocks are decided meanwhile. After the same restart, syncs take 3 to 6 s.
A tenth of the burst never met the wait. Its p99 was 213 and 210 ms before, and 207 and 229 ms after, on a busy machine.

A command still waits behind the five blocks that the engine may decide ahead, and those that liars propose are still costly.

## The time after an outage

Nodes read each other's clocks from their prevotes, because the field was free. After a power cut each repeats its last prevote, with its old time, so all believed that no
time had passed. Ignoring prevotes at the height in flight passes the reviewer's test, but a peer may be a height further on. The time now has a message of its own, which is never repeated.

One way was left. If only three honest nodes came back, two liars could say that no time had passed, and commands were judged by the old time: expired orders took effect, and grants were born expired.
No promise broke, and it takes a full outage, two nodes that stay away and two liars, so we class it D. The honest three cannot tell it from three fast clocks, so moving the time on would risk a jump that cannot be undone.
They now stop ordering commands instead: a block counts as fresh only by the node's own clock, or by f+1 slower ones. That gives liars nothing, since in that state they could stop the committee by silence.
The price is that one honest slow clock, with two nodes away, now stops it too.

## Would Narwhal's rule be simpler?

Narwhal orders a bundle once 2f+1 nodes have signed for it, and has no other rule. We had two more. A little of each lane was proposed *on trust*, a trip sooner. And a lane's
*leeway* limits how much of a block some peer may lack. We built the engine without the first, and without both (`51948ae`). Acknowledgements stayed unsigned, which flatters
Narwhal's rule: it paid for no signatures, and these liars do not exploit that.

These are three runs of `BenchmarkConsensus`, the three engines side by side on a busy 32-core machine. The load is 333 commands of 3.6 KB a second, with nodes 30 ms apart.

| p99 wait, ms | Trust and leeway | **Leeway alone** | Neither |
|---|---|---|---|
| No faults | 132, 229, 219 | 159, 254, 257 | 159, 257, 255 |
| At 50 Mbit/s, two liars hoard | 163, 281, 281 | 211, 305, 381 | 213, 297, 710 |
| They propose 8 MiB that few hold | 1,442, 1,558, 1,673 | 1,549, 1,620, 1,526 | 1,421, 1,724, 1,567 |
| They flood three nodes and starve two | 1,961, 2,519, 1,328 | 1,941, 1,880, 2,030 | unfinished |
| The same, and they vote | 1,566, 1,619, 2,112 | 2,520, 2,029, 2,936 | unfinished |
| Lines of code saved | | 19 | 233 |

**Leeway stays.** Two liars and three honest nodes are 2f+1, so a bundle can be available and still be missing on two honest nodes. Narwhal only has to order it. We must also
apply it on those two, since a confirmation needs them whenever the liars do not sign. Without leeway over 1% of commands were still waiting when each run ended.

**Trust went,** though it is faster: by 27 ms with no faults, and by up to a second under the worst liars. The wait has room for one trip, and it was one more rule that a liar could steer.

## What is left

- A link drops a message that is not acknowledged in 5 s, so no timeout helps on a network slower than that.
