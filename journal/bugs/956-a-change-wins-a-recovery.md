Status: fixed

Found by: the model that wrote the fix of 750, which recorded it as a cost.

# 956: The committee can stay stopped if a change of committee wins its recovery

**Fixed by [the restart](../restart.md).** The draft now says that it only finishes the change, the nodes stay frozen, and a second order restarts the new committee. That second round of signatures remains, for the reason that this page gives. It is a step of the runbook, and no longer an unexplained halt. `TestLong_AChangeThatWasUnderWayIsFinishedAndItsCommitteeIsThenRecovered` in `internal/node` holds it. The rest of this page describes the recovery that was replaced.

**How it shows.** A change of committee is decided just as nodes lose their data, so some archive ends in its block. The stewards order a recovery, and that history wins, as it must if the block may have been confirmed.
Every empty or restored node then logs `the order to recover is stale` and sits out, although it had the order in time and has never voted in the new epoch.
If more than two of seven sit out, are down or lie, nothing is confirmed, so they never get past the blocks that they sit out. A liar can bring it about too, with a cleared change that had no verdict.

Nothing is lost, no answer is wrong, and devices go on paying.

**Cause.** The fix of [750](750-a-stale-draft-restarts-a-forgetful-committee.md). A node whose archive is not intact votes at once only if the handover names an order that it was given. A change's handover names none, and a nomination has nothing fresh in it.
So the node cannot tell this change from an old one, replayed to a stale order, after which it has voted and forgotten. We keep that fix, since a fork is worse than a halt.

**The way on.** `status` shows the next epoch, but no quorum. Draft a new order and start over, as [the runbook](../../docs/operations.md#recover-a-stopped-committee) says. The nodes that sat out are still not intact, so with more than two of them that order must accept a loss, although none need follow.

**What was tried.** A node voted at once, whatever the handover named, if it had heard from every node that its order names that the recovery was still under way.
This bug's test then passed, but the ledger forked. The change had been confirmed, and syncs after it. Two of four nodes were emptied, and the other two had the change's block and no certificate, as a node that lags and a liar may.
Under a stale order the change won again, with no loss accepted, and a new block 9 was confirmed while a device held the certificate of block 18. That was not kept.

The empty nodes see the same in that story as in this bug's test. So no rule can let them vote in the change's epoch once a loss is accepted, and only the second idea below can close this.
`TestLong_AStaleOrderLetsNoEmptyNodeVoteThoughAChangeWinsAgain` holds that story.

**What could be tried.** Neither has been.

| Idea | What it takes |
|---|---|
| Have nominations name the order that their voters hold, and let a node vote at once if 2f+1 nominated the handover under its own | It changes what is signed, and late nodes must be served that proof. Nodes that forgot the epoch could nominate its handover again under a stale order, so only intact voters may count, which does not help once a loss is accepted. |
| Have a recovery that a change wins go straight on to a second handover, which names the order | The order would have to hold for an epoch and nodes that the stewards did not name, without letting a stale one do the same. |

**Test.** `TestLong_ACommitteeComesBackThoughAChangeWinsItsRecovery` in `internal/node`, expected to fail. It also takes the way on, which must work.
The simulation does not excuse this halt, so a seed that meets it fails.
