Status: fixed

Found by: `TestLong_OneStewardCannotStallSyncs`, on a busy machine.

# 652: One steward's orders fill a slow committee's blocks

**How it showed.** `TestLong_OneStewardCannotStallSyncs` failed twice on a busy machine. The second time a sync took 11.7 s, of the 5 s allowed. The steward sent 2,145 proposals while some 80 blocks were made, and a block has room for about 25.

**Cause.** A key's allowance is counted in bytes a second. Since [bug 112](112-a-block-of-too-many-signatures.md) a block is counted in the signatures that its commands have room for. Within her allowance at seven nodes, one steward could send 1.3 blocks' worth a second.
A committee that made fewer blocks than that, whether for its machines or its links, built up a backlog, and syncs waited behind it.

**Fix.** A node answers `busy` to a key's new order while that key's orders that are under way there weigh a 32nd of a block or more. That holds however slow the committee is. The stewards together have no such bound.

**Tests.** `TestOneKeysOrdersLeaveHalfABlockHoweverSlowTheCommitteeIs`, in `internal/node/admission`: without the fix, over five blocks' worth was waiting.
The test that showed it is unchanged. On the same eight shared cores, at a load of over 500 where it had failed at about 200, its slowest sync took 3.2 s, in one run.

**Cost.** One steward or the clerk can have only one order of over 6 KB under way at each node. The stewards' tools propose an import's parts one after another, and clients try again after `busy`.

**What it does not cover.** One order may weigh an eighth of a block, so a key can still fill most of one block through seven nodes, but cannot build up more.

**Second reader.** Its test fails without the fix. By reading, every way that a request ends gives its weight back, and the tools that import send one order at a time. Orders that are sent again still did the same harm, and needed no key: [670](670-copies-of-an-answered-order-fill-blocks.md).
