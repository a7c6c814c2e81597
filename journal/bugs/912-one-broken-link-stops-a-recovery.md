Status: fixed

Found by: the model that attacked the fix of 955, at 10c839dc.

# 912: One broken link kept an accepted loss from ending

**How it showed.** Three nodes were emptied, and one of them could not reach an intact one. The other 20 links worked. All seven stayed `recovering` until the link was mended, and nothing said why.

**Cause.** The fix of [955](955-a-used-order-on-a-rebuilt-machine.md) has an empty node hear from every node that the order names, and it heard only over its own links.

**Fix.** A node signs its answer, with a number that the asker has just drawn, so any peer may pass it on. One that does not answer is also asked through each of the others in turn. The log says every 10 s who is awaited.

**Tests.** `TestLong_AnAcceptedLossEndsThoughTwoOfItsNodesCannotReachEachOther`.

**Cost.** One more kind of signature between nodes. A node whose build is from before the fix of 955 cannot answer, so it must be upgraded, or left out, for such a recovery to end. No such build was released.

**Tester.** A tester who wrote none of it reran the script on real nodes: with the link cut, the recovery ends in 3 to 4 s (2 of 2), and it ended in random recoveries with two orders, kills and a cut link too. With one node on the build from before 955 it still waits, as the cost says, and the log now names that node. The test fails without the fix, and four cases of a reused order (777, 782) still give no wrong answer. Two limits remain: under a plain order an empty node with a cut link can still come too late, since a question is passed on only after a second, and two nodes that then go down stop the committee ([988](988-an-empty-node-that-is-late.md)); and a cut link among only five nodes stops a recovery, as it stops a working committee and did at c0794c05.

**Tester.** Out of date elsewhere: 955's cost still says that an empty node "must reach each of the others directly".
