Status: open

Found by: models that read the journal and the documents of 2.0.0.

# 2075: An unexplained stall, a far node that rejoins slowly, and a jam

This page comes from reading later fixes and their records. None of the three was reproduced again, so there is no test that is expected to fail.

**The stall.** `TestLong_TwoLiarsCannotUseUpThinLinks` [once stayed at its second height for a minute](../tempo.md), under the race detector on starved cores. Its cause is still unknown.
A halt with two liars has since been fixed as [bug 1740](1740-a-returning-node-waits-in-a-deserted-round.md), but nothing shows that it was this one.

**The far node.** At 300 ms under load, a node voted after 90 to 95 s. It [now takes 30 to 40 s](../snapshots.md), and `TestAFarNodesLineIsNotIdleBetweenSpans` guards one of the causes.
Nobody has shown that a node much beyond 600 ms rejoins a busy committee.

**The jam.** Devices now back off in a jam: see `TestWhileTheDoorsAreJammedADeviceCallsAboutOnceAMinute` and `TestTwoLiarsCannotPassForAJam`.
If two nodes are silent meanwhile, a payee can still take over two minutes to hear of its receipts.

`TestLong_HonestCommandsAreSequencedWhateverTwoLiarsDo/propose_empty_blocks` also failed once, at f98d970a, under the race detector with a load near 300 on 32 cores. After a minute, five nodes were at height 2 and two at height 1. Its eight siblings took 78 to 115 s for 15 commands, so it may only have been slow.
