Status: fixed

Found by: the model that wrote the fix of 202.

# 340: Blocks that change nothing grow the archive faster than planned

The growth is now bounded below what the runbook plans. It is not zero, and was never promised to be: see the end.

**How it showed.** A replay is not archived, but the block that answers it is, at some 90 bytes. With one liar flooding a busy machine, an archive grew by 858 bytes a second, once the member's budget ([202](202-one-member-fills-every-archive.md)) was spent.
At the 40 blocks a second that a committee can make, that would be about 3.7 KB a second, or 120 GB a year. The runbook plans 50. A member's own replays can keep blocks coming too.

**Cause.** Every height is in the chain of outcomes, and a command is known to change nothing only once its block is decided.

**What could fix it.** Consensus could wait before the next height after a block that changed nothing. That would let any member slow everybody's syncs on a quiet day. We did not try it.

**Test.** `TestCommandsThatChangeNothingAddNothingToTheArchive` was expected to fail. It has been replaced: see the end.

**Second reader.** We read the pacing of heights, and changed nothing. Each idle block's root is hashed into the signed chain, so the archive cannot drop it. A wait after idle blocks would only slow the growth; a node learns that a block was idle only once it has applied it, so nodes would wait unequally and miss each other's proposals, and two liars could delay every sync by several such waits.

**A third look,** again with nothing built. Of the 90 bytes, 64 are two hashes. One follows from the other, so the archive could drop 32 bytes, which only slows the growth.
To drop both, the chain would have to leave idle results out. An archive could then no longer make an old outcome again, and catching up, the proof of a rollback, recoveries and audits all rest on that.
Even then each height would keep its time and its frame, some 26 bytes, which the test does not allow. So a fix must also store runs of heights as one. We judged that too deep a change to make for a disk that fills over years and loses nothing.

**What we then built.** The ledger keeps a debt (`internal/ledger/idle.go`): each block that keeps no command adds half a second, and time pays it off. Above an hour's debt, nodes pause after each block, for a fiftieth of the excess and for 750 ms at most.
The debt is in the ledger's state, so a node that restarts pauses as the others do, and the pause changes by about 10 ms a block at most, so a node that is behind in applying nearly does. It decides no result, and the archive and the chain are unchanged.
In consensus it only lengthens CometBFT's wait after a commit. A recovery's engine does not pause.

**The bound.** Two idle blocks a second, of about 100 bytes, and some 7,700 more at once: 0.2 KB a second, or 6 GB a year, and 0.8 MB. With the 1,230 bytes a second of its commands, one account stays below the planned 1,585, even with two liars, who skip the pause when they propose.

**Measured,** with seven nodes on a very busy machine, for 18 s each once the pause had settled. The pause began at the first idle block, and not after 7,200. The growth includes some 75 bytes a second of the syncs that were timed.

| Flood | Without the pause | With it |
|---|---|---|
| two liars | 1,234 to 1,460 bytes a second; syncs took 63 to 275 ms | 283 to 310; 132 to 799 ms |
| one member's replays, at all seven nodes | 1,410 to 1,621; 56 to 230 ms | 279 to 305; 82 to 626 ms |

In the 18 s after the flood, syncs took 37 to 135 ms. The simulation passed seeds 1 to 56 with no grace, and seeds 1 to 16 with the longest pause after every block. We did not measure a burst of syncs during a pause.

**Tests.** `TestLong_ALiarWhoKeepsBlocksComingStaysWithinThePlannedGrowth`, which without the pause saw 55 KB where it allows 25; `TestIdleBlocksStayWithinWhatOneAccountLeavesOfThePlannedGrowth`; `TestBlocksThatKeepACommandCauseNoPause`.
The ledger tests' `Fingerprint` leaves the debt out, as it does the height: with it, every idle block made a new state, and the model's search did not end.

**Cost.** A member or a liar who floods for over three minutes adds up to 0.75 s to everybody's syncs, for as long as the flood lasts and up to 40 s more. The checkpoint has one more number.

**Second reader, of the pause.** It could stop a ledger with very short grants for good ([850](850-a-pause-makes-every-block-stale.md)). Seven engines of which some pause for 750 ms and some not at all go on with two down (`TestLong_NodesThatPauseUnequallyGoOnWithTwoDown`).
With two liars flooding and the pause settled, a lone sync took 0.57 s. When 40 devices then synced without a break, none failed, and the median fell from 0.53 s to 0.27 s in 35 s; it was 0.05 s with no flood. We did not run the burst of 200,000 devices during a pause.
By reading only: a replay, a checkpoint and fetched blocks give the same debt; a handover keeps it; time that jumps clears it, and time that stands still cannot raise the pause above 750 ms; a block that keeps one tiny sync or hand-in is charged to that device's budget, at 128 bytes, and orders are bounded by the hour.
`Fingerprint` compares all that it did before, and the property tests compare whole checkpoints, debt included, with a replay's.

**What was promised, and why the first test went.** The brief says nothing of the archive's size. The runbook plans 50 GB a year, and S7 in `checks/PROMISES.md` is that no one member outgrows that. The demand that came with [202](202-one-member-fills-every-archive.md) adds a liar. Both now hold, by the bound above.
The first test was written with this page, and allowed 16 bytes a replay, which is a block's frame alone. No document promised that: `docs/storage.md` has always said that the archive has every block, and `SECURITY.md` that two nodes can make it grow.
[The design's note](../what-a-block-keeps.md) puts a replay at 32 bytes a block, for its root. That leaves out the block itself, when the replay is all that it answers: such a block takes 101 bytes, as it did before the pause, so the first test would still fail.
In its place, `TestAReplayIsNotArchivedAndItsBlockTakesAFixedRoom` sends the same 20 replays, and demands that the command is in the archive once and that no block takes more than its fixed fields, 102 bytes. The tests above bound the number of blocks.
The stewards cannot see who causes idle blocks, since anyone who holds a command can replay it.
