Status: fixed

Found by: the model that tested the operator's tools, at 820dc5dc.

# 268: With several broken links, `status` said "1 to spare", and then "no quorum" while syncs succeeded

**How it showed.** n0 and n1 could not call n4, and n2 and n3 could not call n5. `status` said "1 to spare". Once n6 was stopped it exited with 1, and n4 logged "nothing is being confirmed", while 51 syncs of 51 succeeded. Nothing was lost.

**Cause.** What is to spare was lowered only by the most links that any one node could not open. And a quorum had to be of `ready` nodes, though one that too few can call still votes and signs for the others.

**Fix.** Only what is reported has changed.

- Each pair of ready nodes with a broken link, either way, takes one from what is to spare. So whichever of those stop, five are left that all reach each other.
- With fewer than five ready, a node that votes and lacks only links can complete the quorum, with 0 to spare. More than f ready nodes must call a quorum and be called by one, so liars cannot bring that about on their own word.
  And some node's commands must be able to start a block at a quorum, since otherwise syncs wait for a heartbeat ([269](269-broken-links-leave-a-sync-waiting.md)).
- Broken links are named between all the nodes that vote, ready or not. The log says "this node can confirm nothing".

**Tests.** `TestAQuorumCountsNodesThatVoteAndLackOnlyLinks` and `TestWhicheverSpareNodesStopFiveAreLeftThatReachEachOther`, in `cmd/tallyline-node`. Both fail without the fix.
Seven real nodes were also run with it, for 80 s of syncs after the stop. `0>4` means that n0 cannot call n4.

| Broken | To spare | Stopped | Exit status then | Syncs |
|---|---|---|---|---|
| 0>4 1>4 2>5 3>5 | 0 | n6 | 0 | all succeeded, within 3.6 s |
| 0>5 1>5 2>5 3>4 5>0 | 0 | n6 | 0 | all succeeded, within 2.5 s |
| 0>4 1>4 0>5 1>5 | 0 | n6 | 1 | of 5, two timed out and one took 27 s |
| 0>1 1>0 | 1 | n5, n6 | 1 | of 6, one timed out and two took over 29 s |
| 0>1 | 1 | n5, n6 | 1 | of 6, three took 29 s |

**Cost.** What is to spare errs low: with two broken pairs it is 0, though syncs went on with one more node stopped. `status` still exits with 1 where some syncs get through at a heartbeat, as in the last three rows.

**What failed on the way.** The first rule took one ready node with a fresh certificate as proof of a quorum. On real nodes with `0>1 2>3` and two down, one was ready and two syncs of five timed out, so that would have been a false "all is well".

**Tester.** At a487dbf7, a tester ran seven real nodes with twelve sets of broken links, most picked from a model of the new rule as its weakest cases, stopped one node, and compared `status` with syncs. With the ten sets where it exited with 0, all of about 650 syncs succeeded, though with one set of six broken links three took 16 s (269); with the two where it exited with 1, syncs timed out or took up to 29 s. Both new tests fail with the fix taken out, and no older test was changed. The fix does not reach the other tools: with this bug's links and a node down, the console still says "Syncs are waiting" while they succeed, and the dashboard's "Nodes to spare" still counts outgoing links only.
What the tester found is [253](253-the-console-said-that-syncs-wait.md).
