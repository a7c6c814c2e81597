Status: fixed

Found by: the review of 13a9591.

# 119: A node stayed `recovering` on a removed steward's order, and a damaged old proof stopped every start

**How it showed.** A wiped node knew only the charter's stewards, so it took an order from one who had been removed, and stayed out of the committee. And a flipped bit in the proof of a rollback, long after the loss was accepted, stopped the node at each start.

**Cause.** An order's signatures were judged only when it was given. Any error in reading the proof was fatal.

**Fix.** Once it has heard from its peers, and before it readies the engine for a new epoch, the node drops an order that the stewards of its epoch have not signed. If it does not know that epoch yet, it drops only an order of former stewards.
A damaged proof is passed over: if it still counts, the peers send theirs again. A damaged order still stops the node, which may have left its epoch, and the error now says to give the order again.

**Tests.** `TestLong_ANodeDropsAnOrderToRecoverOnceItKnowsThatItsStewardWasRemoved` and `TestLong_ANodeStartsThoughAnOldProofOfARollbackIsDamaged`, in `internal/node`.

**Cost.** If stewards were removed and later put back, a node that lacks that last handover and the one after it may drop their true order, and must be given it again.

**Second reader.** With the fixes taken out, both tests fail. Nothing was found by reading. The simulation's planted `late-order-to-recover-ignored` changed only in a line of context.
