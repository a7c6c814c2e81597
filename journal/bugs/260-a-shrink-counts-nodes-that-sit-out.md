Status: fixed

Found by: the model that tested the core, at c0794c05, and by the tester of the operator's tools, as 280.

# 260: A committee that shrank was cleared while emptied nodes sat out, and stopped for good

**How it showed.** Two of seven nodes were emptied and started, while the stewards were removing three others. The change went through, and the committee of four never made a block. Only an accepted loss was left. Nothing was lost. It showed in 4 of 6 runs of one script, and 3 of 7 of the other.

**Cause.** A node with a seat called itself fit once it had the archive, although it had yet to vote. It then sat out the new chain's first blocks, as it must ([118](118-sitting-out-across-a-handover.md)). Two such nodes are one fault too many for four.

**Fix.** A probe now learns that a node with a seat is not voting. If the committee is to bear fewer faults, the change waits for that node, with `node_catching_up`. Other changes are as before.

**Tests.** `TestLong_ACommitteeShrinksOnlyOnceAllThatStayAreVoting`, and two new cases of the table in `internal/node/membership`.

**Cost.** A shrink waits a few blocks longer for a node that has just started. A probe has one more answer.

**What failed on the way.** The test at first sent its order with no submitter, and so was refused for another reason.

**Run again.** With the fix, all seven runs of one script and all six of the other confirmed after the change. An earlier start of the first never ran, since its ports were taken.

**Tester.** The two finders' scripts were run eleven times on real nodes 25 ms apart, and the committee of four confirmed each time. A shrink from ten to seven just after three restarts took two seconds; one from seven to four, with two nodes sitting out and a third down, was refused in words that named the two, and went through when the third returned. The test fails without the fix ("the change was cleared"), no existing test was changed, and nothing on this page was found untrue.
