Status: fixed

Found by: the model that attacked the fix of 944, at 773c85dc. The cause is older than that fix.

# 945: Empty nodes that started first took each other's word, and forked the ledger

**How it showed.** Five of seven nodes lost their data, and two were restored from backups. The five were started first, and nobody gave any order. They caught up to the backups' last handover, voted at once, and confirmed syncs without a confirmed payment of 7.00.
That is more than two faults, so the committee may stop, but it must not answer wrongly. It also let an empty node that had been running get round the fix of [944](944-a-submitted-order-begins-its-epoch-twice.md).

**Cause.** An empty node asks 2f peers how far the chain has got, and sits out two blocks more. The five asked each other, and so sat out blocks 1 and 2. That was saved, and then passed for a record of their votes.
The finder saw it across a handover. It needs none: with a snapshot in place of the backups, the same happened within one epoch.

**Fix.** Two rules, which only ever withhold a vote.

- A node that has lost its votes gives no report until it has had 2f itself. So the first to join has heard only from nodes that remember. It can still vouch for snapshots: [946](946-an-empty-node-vouches-for-old-disks.md).
- A node that has not voted since it began to sit out works that out afresh in each new epoch.

**Tests.** `TestLong_EmptyNodesThatStartFirstDoNotVoteOnEachOthersWord` fails without the fix, with and without a handover. `TestLong_ANodeThatHasNotVotedSinceItWasEmptiedSitsOutAgainAfterAHandover`, by the tester, holds the second rule.
The empty nodes of `TestLong_NodesThatHaveLostTheirDisksDoNotVouchForEachOther` no longer join, so `TestLong_AnEmptyNodeThatHasJoinedOldPeersAnswersNobody`, also by the tester, now holds that a node which is not intact answers nobody.

**Cost.** With four or more of seven disks lost, an intact node that restarts may answer no reads until the recovery, not even `export`, and `status` shows it with no peers. A wiped node that has not voted again by a handover sits out two more blocks. No format changed.

**What failed on the way.** The finder's idea was the second rule alone, which leaves the fork within one epoch.

**Tester.** At f3f5a542, its test failed with the fix taken out, and both of the finder's scripts halted safely on seven real nodes, as did two, three and four snapshots among empty nodes within one epoch. Eighteen rounds with two faults each, across restarts and handovers, all went on confirming, and fifteen recoveries ended with the right balance. No test failed with the second rule taken out, and the test of bug 101 about nodes that have lost their disks no longer reached the rule that it was written for; the tester wrote a test for each. With three disks lost, an empty node that has joined still gives two snapshots and two lagging nodes the report that they need, and they answer with an old balance, as they did before the fix.
What the tester found is [946](946-an-empty-node-vouches-for-old-disks.md).
