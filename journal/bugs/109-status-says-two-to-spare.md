Status: fixed

Found by: the review of 13a9591.

# 109: `status` said "2 to spare" when stopping two halted every sync

**How it showed.** In two ways: one node's peer port was closed to incoming calls; or a node had moved, and the others still had its old address in `seeds`. All seven said that they were ready and reached each other.

**Cause.** A peer counted as in reach if any link to it stood, though votes on outcomes and bundles go only over links that their sender opens. And a seed replaced the committee's address for good.

**Fix.** A peer is out of reach for 15 s after a dial to it fails, unless a later one connects. So `status` warns of the broken links, and lowers what is to spare.
A peer with both an address in the committee and a seed is dialled at one until that fails, and then at the other, since either may be the stale one.

**Tests.** `TestLong_SevenThatSayAllIsWellBearTwoNodesDownThoughOneCannotBeCalled` and `TestLong_ANodeThatMovedIsCalledAtItsNewAddressDespiteOldSeeds` in `internal/node`; the first now also demands that the closed node is named.
As the review wrote them, both gave 80 syncs 30 s in all, which measures speed: under the race detector, at a load of 300 on 32 cores, the second had made 31. So under the detector each sync has 30 s.
`TestAPeerThatCallsAndCannotBeCalledIsNotInReach` and `TestAPeerIsFoundAtWhicheverOfItsAddressAndItsSeedIsRight` in `internal/peer`.

**Cost.** If a stale address swallows packets, finding the peer can take 5 s longer.

**Second reader.** Without the fix, the tests in `peer` and that of the node that moved failed. The limit of 30 s for all 80 syncs is back when there is no race detector, and CI runs it so too: they took 6 s at a load of over 200.

**A third reader,** of that change to the test. Without the race detector the limit is the review's own. Under it, it is still looser than the review's, so it is the run without the detector that keeps the demand. CI runs only the test of the node that moved in that way; the other reaches its 80 syncs only if the closed node goes unnoticed.
