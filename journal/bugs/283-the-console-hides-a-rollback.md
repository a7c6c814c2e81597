Status: fixed

Found by: the model that tested the operator's tools, at c0794c05.

# 283: The console said "nothing is lost" of nodes that had stopped on proof of a loss

**How it showed.** All seven disks were put back, and a device proved it. `status` said `rolled_back`. The console showed every node as "Catching up", under "Members can still pay, and nothing is lost".

**Cause.** It turned every state but two into `catching_up`.

**Fix.** It shows `rolled_back` and `recovering`, and says what to do if more nodes say so than can lie. It no longer says that nothing is lost, which it cannot know.

**Tests.** `TestLong_TheConsoleSaysThatNodesHaveStoppedOnProofOfALoss`.

**Cost.** None.

**Tester.** With the finder's script on seven real nodes, Nodes and Overview in Chromium both said that the nodes had stopped on proof of lost blocks, and that the stewards must order a recovery. The same restarts with no rollback gave "7 of 7 nodes are working". The test fails without the fix, showing "Catching up". The state `recovering` was not tried on real nodes.
