Status: fixed

Found by: a model, as second reader of the fix of 114.

# 162: Nodes that had left could turn a node back to a lost handover

**How it showed.** A node had the true handovers, and not yet their blocks. Its honest peers did not answer. Two liars and one node that had been replaced showed it a lost handover, and it took that.
By our reading, the three would then have kept it there, and two liars are enough if the committee had four nodes at the time.

**Cause.** [Bug 114](114-lost-history-fed-to-a-node.md)'s fix believed more than f nodes of any committee since the archive's end. But an earlier committee may be smaller, and a node that has left may have given its key away.

**Fix.** A node whose handovers accept a loss, at the parting or after it, gives them up only for more than f nodes of its newest committee.

**Test.** `TestNodesThatHaveLeftCannotTurnANodeBackToALostHandover`, in `internal/node/catchup`.

**Cost.** If an accepted loss is itself rolled back, a node that is shown it finds its way back only if more than f of that lost committee follow the true history.

**What it does not cover.** Those same three can still be the first to answer an empty node. That takes more faulty nodes than the first committee could bear, and the remedy is to empty the node again.

**Second reader.** The test failed with the fix taken out. Reading found nothing more.
