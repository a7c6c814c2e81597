Status: open

# 340: Commands that change nothing still add their blocks to the archive

**How it shows.** A replay is not archived, but the block that answers it is, at some 90 bytes. With one liar flooding a busy machine, an archive grew by 858 bytes a second, once the member's budget ([202](202-one-member-fills-every-archive.md)) was spent.
At the 40 blocks a second that a committee can make, that would be about 3.7 KB a second, or 120 GB a year. The runbook plans 50. A member's own replays can keep blocks coming too.

**Cause.** Every height is in the chain of outcomes, and a command is known to change nothing only once its block is decided.

**What could fix it.** Consensus could wait before the next height after a block that changed nothing. That would let any member slow everybody's syncs on a quiet day. We did not try it.

**Test.** `TestCommandsThatChangeNothingAddNothingToTheArchive`, which is expected to fail.

**Second reader.** We read the pacing of heights, and changed nothing. Each idle block's root is hashed into the signed chain, so the archive cannot drop it. A wait after idle blocks would only slow the growth; a node learns that a block was idle only once it has applied it, so nodes would wait unequally and miss each other's proposals, and two liars could delay every sync by several such waits.

**A third look,** again with nothing built. Of the 90 bytes, 64 are two hashes. One follows from the other, so the archive could drop 32 bytes, which only slows the growth.
To drop both, the chain would have to leave idle results out. An archive could then no longer make an old outcome again, and catching up, the proof of a rollback, recoveries and audits all rest on that.
Even then each height would keep its time and its frame, some 26 bytes, which the test does not allow. So a fix must also store runs of heights as one. We judged that too deep a change to make for a disk that fills over years and loses nothing.
