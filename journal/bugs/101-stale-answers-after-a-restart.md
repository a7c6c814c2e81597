Status: fixed

Found by: the review of 13a9591, whose outside fault runs all met it.

# 101: A node answered before it had caught up, after most nodes restarted together

**How it showed.** All seven were killed, and one came back with an old or empty disk. It signed a balance of 0 when 0.30 was confirmed. With two such nodes, a member was shown an old balance. Nobody lied.

**Cause.** A node answered once it held a certificate as high as its peers'. A crash leaves a peer only its saved certificate, which may be 256 blocks old.

**Fix.** The node also waits for a certificate as high as any block that 2f peers' engines prove decided. A block is in the engine's log before its outcome is signed, and any 2f peers include an honest signer.
That argument fails if more than f disks are lost, so a node whose archive is not intact also waits until it has voted again. Status, reads, co-signatures, commands and clearances all pass the one test, `Pipeline.Serving`.

**Tests.** In `internal/node`: `TestAWipedNodeAnswersNothingOlderThanTheLastConfirmationAfterAllWereKilled`, `TestLong_AMemberIsShownNoOlderBalanceThanWasConfirmedWhileAllRestart`,
`TestLong_AnOldDiskAnswersNothingStaleAfterAllRestart` and `TestLong_NodesThatHaveLostTheirDisksDoNotVouchForEachOther`.

**Cost.** After each start and each handover, a node says `unavailable` until 2f peers' engines have reported. A wiped or restored node says so for the few blocks that it sits out, and for as long as the committee is stopped.

**Second reader.** With the fix taken out, all four tests fail. No way round it was found by reading. Five idle nodes that had all lost `INTACT` came back and answered. So did a new seat, and, at a restart of all, an emptied node and one without its engine or its handovers.
