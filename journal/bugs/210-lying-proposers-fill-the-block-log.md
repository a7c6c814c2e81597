Status: fixed

Found by: the review of 13a9591.

# 210: lying proposers added more to the block log than the runbook keeps spare

**How it showed.** With one node down, two liars' proposals made one height's growth such that 69 heights would take 22 to 27 GB. The runbook keeps 15 spare.

**Cause.** A proposal's size was checked only once all that it named had been stored, up to 128 MiB, and a proposer was cut off only after 112 MiB at a height.
Reading on, we found that naming old bundles had them copied into the newest file, 8 MiB a round, and that nobody was charged for that.

**Fix.** Fetching stops, replies under way included, once what is held of a proposal exceeds a block. Copies count against the proposer too. And it is cut off after 56 MiB, which at most one honest proposer can reach at a height.
By arithmetic, each of two liars can now add 65 MiB by proposals and 16 by its lane, and the block 8 more: 170 MiB at a height, or 12.3 GB at 69.

**Tests.** `TestLong_LyingProposersAddNoMoreAtOneHeightThanTheRunbookAllowsFor` in `internal/consensus/comet`; `TestAProposerCannotFillTheDiskWithCopiesOfOldBundles` in `internal/consensus/mempool`.

**Cost.** In a height that is stuck under full load, one honest proposer's turns may be wasted. The runbook's figure is for seven nodes.

**Second reader.** With the fix taken out, the test of lying proposers still passed on a busy machine, where rounds end before much is fetched. `TestAProposalIsFetchedNoFurtherThanABlockHolds` in `internal/consensus/mempool` does not depend on speed, and failed, as did the test of old bundles.

**A third reader,** of the changes to the tests of consensus that came with that test. Marking liars under the lock changes no demand. Two tests of a later chain now wait for its first block, and start a node again if it missed that, as a real node does; all that they then demand is the same. For the tests of clocks, see [113](113-one-slow-clock-among-five.md).
`TestLong_TwoLiarsCannotUseUpThinLinks` now runs alone and reuses its reply, and other tests run at most eight committees at once. Both changes followed failures on a busy machine, and lighten the load from the tests themselves. No limit, link, liar, count of commands or seed changed.
