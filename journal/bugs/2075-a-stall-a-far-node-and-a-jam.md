Status: open

Found by: models that read the journal and the documents of 2.0.0.

# 2075: A stall, a far node that does not rejoin, and a jam

## The far node: reproduced, and open

These are single runs of seven whole nodes on virtual time, with the real sizes of the block log. One node was off for ten seconds, and was then watched for ninety.

| One way | Blocks a second | The node |
|---|---|---|
| 0.5 s | 20 | voted after 18 s |
| 0.6 s | 40 | voted after 40 s, and was then `catching_up` now and then |
| 0.8 s | 40 | never voted |
| 2 s | 10 | never voted |

**Cause.** A report has at most 64 blocks, and every peer is asked for the same ones. So a node gets at most 64 blocks for each round trip, and fewer if it must also fetch their bundles. It goes back to the archives after 30 s, and is behind again by the time that it has joined.

It harms no confirmation. When two other nodes were killed, so that the far node was needed, it voted within 30 s and blocks were decided again.

**What was tried.** With 512 blocks in a report, the node at 0.8 s voted only on and off, and the node at 2 s still never did. By reading, the committee moves on further, while it takes in a report, than the two heights for which it keeps early votes.
That was not kept, since older nodes refuse such a report. A full fix must build blocks from the votes that the node already receives, so that it need not ask for them.

**Test.** `TestLong_ANodeThatIsASecondAwayGetsBlocksFasterThanABusyCommitteeMakesThem` in `internal/consensus`, which is expected to fail.

## The stall: reproduced, and only slowness

`TestLong_TwoLiarsCannotUseUpThinLinks` [once stayed at its second height for a minute](../tempo.md). Three copies under the race detector on one shared core failed in 7 of 12 cases, all at the first or second height.

We logged every vote, and read the votes of four cases. None was a halt. The nodes took 12 to 35 s to cast a first vote, and rounds then took up to 23 s, with a few seconds between one honest node's vote and the next.
Every honest node went on voting, and three of the four first heights were decided in two to four rounds. The fourth was in its third round when the test ended. The liars' greedy fetches run in the same process, and use up its third of a core. Nothing shows that the first stall had another cause, but no log of it was kept.
`TestLong_HonestCommandsAreSequencedWhateverTwoLiarsDo` once failed alike, at a load near 300.

## The jam: reproduced, and partly fixed

Devices now back off in a jam: see `TestWhileTheDoorsAreJammedADeviceCallsAboutOnceAMinute` and `TestTwoLiarsCannotPassForAJam`.
With two nodes silent, a model's last payee read after four minutes, though the crowd was 50 s of work. [2004](2004-payees-rested-while-the-nodes-stood-idle.md) brought that to 92 s, and the rest is part of [1500](1500-a-crowd-kept-its-own-overload-going.md).

## Second reader

A model read the code, and repeated no run of the far node or the stall. Every peer is indeed asked for the same 64 blocks, one call at a time. But nothing here shows that no fix is possible: asking peers for different heights would need no new format, and was not tried.
That limit alone does not explain the last row, where a round trip of 4 s brings 64 blocks while 40 are made. And the test counts only the blocks in a report, so it would pass with the 512 that did not cure the bug.
