Status: fixed

Found by: the review of 13a9591.

# 404: A read lacked a confirmed payment, and the history kept a hole

**How it showed.** With three nodes that showed an old certificate at once, and four honest ones that took 800 ms, 20 reads of 20 lacked a payment that a sync had called confirmed. A page of history that was fetched so left 50 lines out for good.

**Cause.** The client made do with f+1 certificates as soon as the rest were a little late, and a new client knew nothing of what its device had seen.

**Fix.**

- The client waits for 2f+1 certificates. It makes do with f+1 only when every node has answered or failed and none says that it is busy, or after five seconds. With fewer than 2f+1 in reach, balances may lag, as the promises say.
- A device saves the height of the newest answer that told it something, and its reads name at least that height, whoever is in reach. An accepted loss resets it.
- A gap in the history is filled only from a height at or above its top.

**Tests.** `TestACutOffNodeAndTwoLiarsCannotHideAConfirmedPayment`, `TestAnOldAnswerLeavesNoHoleInTheHistory`, `TestNodesThatAreDeadOrBusyDoNotHurryAReadOnToAnOldHeight`,
`TestADeviceIsShownNothingOlderThanItHasSeenThoughOnlyOldNodesAreInReach`.

**Test whose demands changed.** `TestTheNewestHeightIsAskedOfAQuorumForAsLongAsPatienceLasts` now expects five seconds with four silent nodes, where it expected two, and has a case of four seconds' delay.

**Cost.** With three or more nodes silent, a read takes five seconds longer. A device that can reach only nodes that are behind it gets no answer. Its record has one more number, which a sync with news writes.
A reader with no device, such as a steward, has only the first of the three rules.

**Second reader.** With the wait for a quorum and the least heights taken out, all four tests fail. The changed test asks for a longer wait before f+1 answers will do, and is no weaker. Reading found no other way to an old answer.
