Status: fixed

Found by: the model that tested the core, at a0af2978.

# 733: a lost archive file was mended at five blocks a second

**How it showed.** Nodes were 40 ms apart each way. One node's archive file was cut short, and the node was restarted while it mended that. It had to replay the file, so it neither voted nor answered
for 110 s with 603 blocks, and for 441 s with 2,500. With its data wiped it was ready in under 4 s. No answer was wrong.

**Cause.** Each block took two calls in turn: its hash from all peers, then the block from one. Nothing was kept unless every block came.

**Fix.** Both calls now cover up to 1,024 blocks, and end with the block that reaches 1 MiB, or at a peer's own damage. As before, a block is taken only if f+1 nodes of the committee give its hash.
That is counted block by block, so no peer needs to have them all. Once the first block is agreed, slower peers get half a second to lengthen the list, unless f+1 lists end at the same place.
If a fetch fails, or the node is stopped, the file is written with what has come, and the rest as it was.

The same case now takes 1.6 s with 601 blocks, and 2.6 s with 2,500: one run of each.

**Tests.** In `internal/node/catchup`: `TestALostFileIsMendedManyBlocksAtATime`, `TestEachMendedBlockNeedsAnHonestNodeThoughNoPeerHasThemAll` and `TestAPeerCannotAskForMoreThanOneReplyOfBlocks`.
In `internal/store/archive`: `TestAFailedFetchLosesNeitherWhatHasComeNorWhatWasIntact` and `TestAFailedFetchLeavesAFileWithABadSectorAlone`.

**Cost.** The topics `block` and `digest` have changed, so builds from before and after cannot mend from each other. One damaged block now fetches up to a whole reply, and mending holds the new file in memory beside the old.
A crash still begins the file again. So does a failed fetch for a file with a bad sector: writing part of that would drop the blocks beyond the sector, which may be the last copies.

**What failed on the way.** The script that found it waited to see the unfinished file, which now exists only for a moment. It was changed to restart the node as soon as the mending begins.

**Tester.** On seven real nodes 40 ms apart and under load, a full archive file of 16 MiB was deleted, cut, zeroed or had bits flipped in 17 rounds, with the index lost too, and with kills, clean stops and cut links during the mending. Each time the file came back byte for byte, within 6 s of the last fault, a clean stop kept what had come, and all statements and audits were right; the first case takes 1.6 s. Four ways of taking out a part of the fix each failed its own test, and the edited tests are as strict as before; liars were tried only in those tests. The stated cost is real on a line far below the 50 Mbit/s that a node needs: at 1 Mbit/s one flipped bit took 21 s to mend, and eight were not all mended after 130 s, while syncs went on.
