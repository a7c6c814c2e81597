Status: fixed

Found by: the model that tested the operator's tools, at 820dc5dc.

# 296: `status` and the runbook's check hid a lost handover from a steward who had seen it

**How it showed.** The stewards began epoch 1, and all seven disks then went back to epoch 0. On a steward's machine `status` said "epoch 1, 2 to spare". The draft that accepted the loss named epoch 2, so it passed the runbook's check for a lost handover, and all seven then stayed `recovering`.

**Cause.** Both commands start from the handovers that the machine has saved, and never compared those with the epoch that each node reports.

**Fix.** `status` counts no node that votes in an earlier epoch, shows it as `old_epoch`, and warns if more than f lack the handover. The draft warns if no more than f say that they have it. It is not refused, since a node that is down may hold the block.
What follows a lost handover is as [the runbook](../../docs/operations.md#if-a-handover-is-lost) has always said: without its block the ledger cannot go on.

**Test.** `TestLong_AStewardWhoHasSeenALostHandoverIsToldThatTheNodesLackIt`. With the finder's script, `status` now exits 1, and both commands name the missing handover.

**Cost.** Just after a change of committee, `status` may count a lagging node out for a moment.

**What failed on the way.** Nothing.

**Tester.** At 773c85dc, its test failed with the fix taken out; with seven real nodes put back to before a handover, `status` showed no quorum, and both it and the draft named the missing handover, also after a device had proved the rollback. Neither warned just after a sound change, or once three wiped nodes had reached their peers. Both did warn while only those three wiped nodes were running, though the four that were off had the handover. With one newer disk and the other six emptied, the order that had been drafted with the warning recovered the ledger, with the right balance.
