Status: fixed

Found by: the review of 13a9591.

# 115: Two liars' offers filled a recovering node's memory

**How it showed.** In a recovery that had waited 70 minutes, two offers of 1 GiB each took 4,155 MiB.

**Cause.** An offer's blocks were kept in memory while they were checked, and copied again to be saved.

**Fix.** Each block goes to a file as it is checked, and the file is renamed into place before the node votes. The history that wins is read back one block at a time.

**Test.** `TestLong_TwoLiarsOffersDoNotFillANodesMemory`, in `internal/node/recovery`. As first written it gave up after three minutes, and could then pass; it now waits until both histories are saved.
It first filled the offers with one member's syncs. The ledger now gives each device a budget of bytes, so it uses the same amount of orders.

**Cost.** An offer takes disk while it is checked, even if it is refused. The saved history has a new format. If a peer's offer cannot be written, the node logs that and tries again, where it used to stop.

**Second reader.** With the blocks held in memory again, the test fails at 2,170 MiB. It offers as many bytes as it first did, has the same limit, and can no longer pass by running out of time. Nothing was found by reading.
