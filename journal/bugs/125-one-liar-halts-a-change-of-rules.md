Status: fixed

Found by: the review of 13a9591.

# 125: one liar halted the ledger at a change of rules

**How it showed.** Two honest nodes were not yet upgraded. The order to change the rules was cleared, the handover stopped those two, and one liar that then fell silent left four of seven.

**Cause.** Up to f nodes that stay in the committee were excused from being fit, so that a liar cannot block its own removal. But new rules turn each excused node that lacks them into a fault.

**Fix.** An order that raises the rules is cleared only if every node answers that it is fit. A silent node is not excused either: it may be an old build that is cut off for a moment.

**Tests.** `TestNewRulesNeedEveryNode` in `internal/node/membership`; `TestLong_OneLiarThatClaimsTheNewRulesCannotStopTheLedger` in `e2e`.
`TestLong_ACommitteeIsUpgradedNodeByNodeUnderLoad` had ordered the change with two old nodes. It now demands that this is refused. Then one runs an old build that claims the rules, and the other is upgraded and later put back, to see both stop and say why.
`TestANodeThatLacksTheRulesStopsAndSaysWhy` relied on each node excusing itself. Its nodes now lie to themselves too, and its demands are the same.

**Cost.** One node that is down or lies holds up a change of rules until it is back or replaced. The ledger goes on under the old rules meanwhile.

**Second reader.** Without the fix `TestNewRulesNeedEveryNode` failed. The test of an upgrade had lost its case of an old node that is running when the order comes, and has it again. The test of a node that lacks the rules is as strict as it was.

**A third reader,** of that change to the test of an upgrade. It is stricter than it was just before, and no limit or load changed. The old node that must learn of the change from its peers now has an empty disk, where at first it had a stale one, since no node may be down for the order.
