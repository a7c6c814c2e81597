Status: fixed

Found by: the simulation at 7d5c6c41, in 3 of about 1,736 seeds: 5321082, 5321356 and 5321500.

# 1740: a returning node waited for ever in a round that the others had left

**How it showed.** Two liars fell silent. An honest node that had restarted stayed in an early round, while the other four waited in a later one for its prevote.

**Cause.** [The leap](../tempo.md#dead-and-late-proposers) ends a round without a quorum of precommits. We believed that every vote was still cast. But a node that sees a quorum in a later round goes there
without voting, so the earlier round may never have a quorum. Gossip shows a node only the votes of its own round, so one that had missed the later votes could not leave.
Leaping over caught liars (e3039216) probably made it likelier, but an absent proposer is enough.

**Fix.** A node ends a round by itself once f+1 peers have been in a later one for 1 to 2 s, or longer on a slow network. A quorum in a later round has f+1 honest nodes, so the rule covers every such case.
Ending the round at once would be quicker, but the node would then miss quorums that undo its lock ([106](106-a-returning-node-waits-out-every-round.md)). Removing the leap would cost two steps in each turn of a dead proposer.

**Test.** `TestANodeLeavesRoundsThatItsPeersLeftWithoutAQuorum` in `internal/consensus/comet`. A new timer changes a seed's course, so we ran the three seeds at 7d5c6c41
with the rule switched on only after a node had been stuck for 20 s. Two reached the very same halt, and then came out of it. 5321082 took another course, into a like halt at another height, and came out of that.

**Cost.** A look at each session about once a second. Each deserted round costs a returning node up to 2 s.

**Second reader.** It cannot break safety, and liars cannot raise the highest honest round with it. But it opened [a like halt](1860-liars-draw-a-node-out-before-its-prevote.md).
[The last trials](../the-last-trials.md#the-second-reading-of-the-fix-for-bug-1740) has the argument.
