Status: fixed

Found by: the review of 13a9591.

# 111: a committee of 19 or more crashed with no fault

**How it showed.** With 22 nodes every proposer panicked, at every start, so a handover to 22 ended the ledger. With 19 it took a block of over 30 bundles.

**Cause.** CometBFT sets aside 3.3 KB of a block for each node's vote, and we allowed a block 64 KiB in all.

**Fix.** Above 13 nodes, the limit that CometBFT is given now has that allowance on top. A real block still fits one part of 64 KiB, and the filter refuses a proposal or a part that claims more, as the old limit did.

**Tests.** `TestLong_ACommitteeOfTwentyTwoOrdersACommand` and `TestLong_ACommitteeOfNineteenOrdersABlockOfManyBundles` in `internal/consensus`; `TestLong_ALedgerGoesOnAfterItsCommitteeGrowsToTwentyTwo` in `internal/node`;
`TestEveryCommitteeHasRoomForAFullBlockInOnePart` and `TestABlockOfSeveralPartsIsKeptFromTheEngine` in `internal/consensus/comet`. Sizes above 22 were checked only by that arithmetic.
The first three run alone, without the race detector: under it, on a busy machine, 19 or 22 engines in one process decided no block in a minute.

**Cost.** Each of the engine's blocks names this limit, so a committee of over 13 cannot carry on a block log from an earlier build. The archive is unchanged.

**Second reader.** Without the fix the arithmetic test failed, at 15 nodes. The large committees demand what they did in the review, and the line in CI selects all three tests; they were not run again.
