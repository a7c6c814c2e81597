Status: fixed

Found by: a tester, at e5629717.

# 4330: With four intact archives and no liar, the only recovery gave up confirmed payments

**How it showed.** Two nodes were down while three others were being replaced. The five crashed before the handover was certified, and those three lost their disks. The nodes refused to finish the handover, and said "leave those nodes out" without naming any, while the command said to leave out the five that refused. Without the two holders, the ledger went on from block 14 in place of 16, and a confirmed payment of 12.00 was gone.

**Cause.** A handover that few archives hold was refused unless enough frozen nodes stayed in its committee, and new nodes were never counted. A peer's last blocks were kept only whole, so those before the handover went with it. The same happened when a handover was refused because its new nodes were not running.

**Fix.** New nodes that their operators have frozen count too, so the handover can be finished, and a second recovery accepts the loss. If the stewards leave the holders out instead, the draft goes on from the block before the handover. The refusal names the holders and both remedies, and the command says to follow it. [The design](../a-lone-handover.md) has the options.

**Tests.** `TestLong_AnAcceptedLossFinishesAHandoverThatOneArchiveHoldsOnceItsNewNodesAreFrozen` and `TestLong_LeavingOutTheHolderOfAHandoverKeepsTheBlocksBeforeIt` in `internal/node`.

**Cost.** Nodes have one more question for each other, and a frozen node's health has one more field. A node may wait four seconds for a new node that is silent, each time that it judges such an order. Both remedies need this release on the nodes that take part, and the second needs it in the stewards' command too.
