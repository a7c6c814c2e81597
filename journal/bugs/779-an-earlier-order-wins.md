Status: fixed

Found by: the model that attacked the fix of 750, at a2a25480.

# 779: The runbook's second order could end in a stopped committee

**How it showed.** Three nodes lost their data. A plain order waited, so the stewards accepted a loss without two nodes. Those two still ran, and offered a history that ended in the first order. When it won, the empty nodes sat out.

**Cause.** Since the fix of [750](750-a-stale-draft-restarts-a-forgetful-committee.md), the handover had to name the node's latest order. And nodes voted for the offers of those whom their order left out.

**Fix.** A node remembers the orders that a later one replaced, and votes at once if the handover names any that it had not used before. It forgets them if its operator only then says `--restored`, since they may have come back with the disk.
It also passes over the offers of nodes that its order leaves out. That covers a node which had only the second order, and keeps those nodes from winning with a handover that accepts no loss.

**Tests.** `TestAnyOrderOfTheRecoveryBringsBackAnEmptyNode` and `TestLong_ANodeThatIsLeftOutCannotWinWithAnEarlierOrder` in `internal/node`.

**The simulation** requires the committee to come back after a recovery, whatever wins it, as it did before 750. For a while it excused a halt when a change of committee won and too many nodes sat out. That halt is real, and is open as [956](956-a-change-wins-a-recovery.md).
Its stewards draft one order for an epoch, so only the two tests above meet this bug.

**Cost.** A left-out node's uncertified blocks can no longer win. The order gives them up anyway.

**What is left.** A liar whom the second order names can still offer the first. If that wins, a node that never had the first sits out until it is given it.
That handover accepts no loss, so if blocks were lost, a device's proof stops the committee until the stewards order again. Voters cannot refuse such an offer, since an honest archive may hold it confirmed. That was [902](902-a-liar-offers-the-first-order.md).

**Tester.** On seven real nodes, the runbook's second order brought the committee back in one run, and so did giving the winning order late to two empty nodes that had been given another; each test fails for its stated reason with its half of the fix taken out. But remembering replaced orders brought 750 back for one case: three snapshots that held an order with `--restored`, given a new but stale draft with `--restored`, forked the ledger in 2 runs of 2, and did not without this change (bug 782). The simulation's check is stricter than after 750, but still weaker than before it, as this page says. With the check from before 750, 80 seeds that aimed a disaster at a change of committee all passed, and none met the excused case, so no seed tried needs the excuse.
