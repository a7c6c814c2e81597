Status: fixed

Found by: the review of 13a9591.

# 118: a node that sat out across a handover sat out 66 more blocks

**How it showed.** A wiped node joined a chain that was running on past its handover. In the next chain it did not vote, and a committee that needed it stalled.

**Cause.** The height through which it sat out did not say which chain it belonged to.

**Fix.** The record of the last vote names the epoch that the node last joined. If it enters a new chain with heights of that chain still marked, it works them out afresh from what its peers prove there, as a node that has just lost its votes does. In a chain that has just begun, that is two blocks.

**Test.** `TestLong_ANodeThatSitsOutAcrossAHandoverVotesAfterTheNextChainsSecondBlock` in `internal/consensus`.

**Cost.** Eight more bytes in `last-vote`, where there was padding.

**Second reader.** Without the fix the test failed. By reading, the reset allows no second vote: it sits out two heights past what 2f peers prove in the new chain, as a wiped node does, and is worked out again if the node dies before saving it.
