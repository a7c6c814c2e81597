Status: fixed

Found by: a model that played the runbook on a new ledger.

# 3001: A restored node never voted again

**How it showed.** After `tallyline-node restored`, a node of a ledger that had had no handover stayed `catching_up` for good. With two others down, syncs then failed. The idle committee also made ten blocks a second.

**Cause.** `Distrust` had the node sit out every height, and set the epoch that it last joined to 0. A node asked its peers for a new bound only if that epoch was earlier than the present one, which epoch 0 never is. A node that sits out hurries the committee through those heights, so it hurried for ever. The tests of `restored` all went on to a recovery, which begins a new epoch.

**Fix.** A record that sits out every height counts as forgotten in any epoch. The node then does what an empty one does: it answers no peer's question about the chain, hears 2f peers, and sits out two heights above what they prove. Its last vote still binds it.
A new flag in the record would have been plainer, but a node that release 3.0.0 left stuck would not have had it. The file's format is unchanged.

**Tests.** `TestLong_ANodeThatLostItsVotesSitsOutTheHeightInFlight` has such a disk vote again, but not in the height at which it has forgotten a vote. `TestLong_TheRunbookBringsANodeBackInAnyEpoch` plays snapshots, backups, an empty disk, an undone freeze and both kinds of recovery, in epoch 0 and after a handover. The test of the upgrade from 3.0.0 begins with a stuck node.
