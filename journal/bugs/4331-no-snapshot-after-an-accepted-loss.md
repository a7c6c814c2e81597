Status: fixed

Found by: two testers, at e5629717.

# 4331: After an accepted loss, an emptied node got no snapshot

**How it showed.** With an archive of 156 MiB and a line of 50 Mbit/s, a node that was emptied after an accepted loss fetched 403 MiB and voted after 69 s. After a plain recovery it fetched 27 MiB and voted after 5 s. That lasted until the next checkpoint, which in a large ledger is hours away.

**Cause.** A node takes no snapshot from before an accepted loss, since its signers may still have the history that was given up. Nothing made a newer one.

**Fix.** Under version 5 of the rules, the first block after an accepted loss has a checkpoint, and the count of work starts again there. That block needs no trade.

It takes a new version because nodes must have their checkpoints at the same heights. A node that replayed an old loss under the new rule would never again agree with those that had not. A checkpoint that left the count alone would not do either, since a node that restarts from it counts from zero.
We also thought of having nodes vouch for old checkpoints only once their archives have passed the loss. But a node of an earlier release does not wait for that, and its vote looks the same.

**Tests.** `TestLong_ANodeThatIsEmptiedJustAfterAnAcceptedLossVotesFromASnapshot` in `internal/node`, and `TestACheckpointFollowsAnAcceptedLossUnderTheFifthRules` in `internal/node/replica`.

**Cost.** One checkpoint for each accepted loss. A loss that is accepted under an earlier version is as it was.
