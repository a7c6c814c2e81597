Status: fixed

Found by: the tester who attacked the fix of 955, at 10c839dc.

# 912: One broken link kept an accepted loss from ending

**How it showed.** Three nodes were emptied, and one of them could not reach an intact one. The other 20 links worked. All seven stayed `recovering` until the link was mended, and nothing said why.

**Cause.** The fix of [955](955-a-used-order-on-a-rebuilt-machine.md) has an empty node hear from every node that the order names, and it heard only over its own links.

**Fix.** A node signs its answer, with a number that the asker has just drawn, so any peer may pass it on. One that does not answer is also asked through each of the others in turn. The log says every 10 s who is awaited.

**Tests.** `TestLong_AnAcceptedLossEndsThoughTwoOfItsNodesCannotReachEachOther`.

**Cost.** One more kind of signature between nodes. A node whose build is from before the fix of 955 cannot answer, so it must be upgraded, or left out, for such a recovery to end. No such build was released.
