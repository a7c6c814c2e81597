Status: fixed

Found by: the review of 13a9591.

# 112: liars' blocks held twenty times the signatures of a full honest one

**How it showed.** Two liars filled their blocks with valid orders of 193 signatures each, 78,744 in a block, and syncs timed out on slow nodes. The test that showed it had been moved out of the race detector.

**Cause.** Only bytes and the number of commands bounded a block.

**Fix.** In every limit on commands, each now counts once for each signature that it has room for (`protocol.Weight`), and an order's count double, since they are not checked in a batch. So no valid block has more than 4,096 signatures, and voters refuse one that could.
The count goes by kind and size, and not by decoding, so that builds which know different orders agree on it. A node also shares a block among its cores by that weight.

**What failed on the way.** With an order's signatures counted once, and a block's 15 orders all checked on one core, the test of a slower node still timed out under the race detector, at a load of 250 on 32 cores.

**Tests.** `TestABlockHoldsNoMoreThanTwiceTheSignaturesOfAFullBlockOfSyncs` and `TestLong_ASlowerNodeIsNotLeftBehindByCostlyBlocks` in `internal/node`. The second runs under the race detector again, with the other tests, and its limits are as they were. Under the detector, at a load of some 300 on 32 cores, its slowest sync took 9.7 s of the 30 allowed.
Its liar, which three other tests of costly blocks share, was retuned: it picks 7 bundles of costly orders and 2 of cheap ones, which is a full block now. Its old choice would simply be refused.
The fuzz test of bundles in `internal/consensus/comet` now allows one that weighs over 256 if it is a single command.

**Cost.** A block holds 8 orders of 24 KiB or more, where it held 32 of the largest, and 8 may wait at a node. This is a rule of consensus.
Each signature of an order hashes all of it, so by arithmetic the costliest block still has some 400 MB to hash, a quarter of what it had.

**Second reader.** Without the weights the test counted 78,744 signatures. The retuned liar was not the worst that the new rule allows: eight orders of 250 KiB took 0.37 s to check, and eight of 32 KiB 0.14 s.
So without the race detector it now uses orders of 240 KiB, and CI runs the test of a slower node that way too; its syncs took about 5 s at most.
Under the detector, at a load of about 250 on 32 cores, the slowest took 4.9 s with the short orders, and 15 s and 27 s with long ones.
By reading, seven lanes cannot keep the heaviest order out of a block, though nine or more that are all full could.

**A third reader,** of that change to the tests. Nothing was loosened: the liar's orders are as long as before under the race detector and longer without it, and are now checked to be valid. No limit changed.
