Status: fixed

Found by: a model that tested the core.

# 2303: A node exited at every start when a snapshot met a damaged block

**How it showed.** A node had no usable checkpoint, and a flipped bit in the block of its peers' newest one. It exited at each start. A damaged `.gap` file had the same effect once.

**Cause.** Adopting a snapshot reads the archive from the nearest certificate up to the snapshot's block, and any error there ends the node. A gap whose file is damaged counts as damaged blocks.

**Fix.** The node reads those blocks beforehand, and mends them. If its peers cannot mend them yet, it goes on without the snapshot, and asks again later.

**Cost.** Those blocks are read twice. A node whose `.gap` file is damaged may fetch the whole gap before it votes.

**Tests.** `TestANodeMendsTheBlockOfASnapshotBeforeItTakesThat` in `internal/node/rejoin`.
