Status: fixed

Found by: the model that tested the core, at a0af2978.

# 731: with a damaged index, a node neither voted nor took syncs until it had replayed the whole archive

**How it showed.** One bit was flipped in `history/SEAL` on three nodes, whose archives and checkpoints were whole. Each replayed from block 1, and nobody could sync until then. That is half an hour for each year of trade. It broke promise U5.

**Cause.** The store passed over every checkpoint above the index's height, so that one replay could make both the ledger and the index.

**What needs the index.** No vote and no outcome does. Statements, the journal, proofs, and updates with receipts or news do, and so does signing a peer's answer to them.
So does the check for a fork below a device's tip: a node that answers such a command says that it has looked.

**Fix.** If the index reaches no checkpoint, the store loads the newest that has a certificate. `Reindex` then replays the archive on a second ledger, beside the node's work.
`Append` keeps the postings of its last 64 blocks, and takes the index back once `Reindex` has reached those. Until then the node refuses what needs the index as `unavailable`, at once, so that it holds no place in a queue.
Other reads no longer wait for the index at all. Nothing new is on disk: a start sees that the index is behind by comparing heights.

**Tests.** `TestALostIndexIsNotWaitedFor`, `TestTheIndexMissesNoBlockThatComesWhileItIsBuilt`, `TestAPowerCutAtEveryWriteWhileTheIndexIsBuiltLosesNothing`,
`TestBuildingTheIndexWaitsForPeersToBringABlockAndAHandover`, `TestWithoutTheIndexBlocksThatLostTheirCertificateAreReplayed` and `TestLong_NodesThatLostTheirIndexTakeSyncsAndRefuseOnlyWhatNeedsIt`.
`TestADerivedFileOfAnotherFormatIsBuiltAgainAndNeverRead` asked that `Load` replay every block for an index of another format. It now asks that the index be empty, and has `Reindex` fill it.

The first case now starts from the checkpoint. Under load, three nodes of seven were also killed 18 times, 9 of them while they built the index; their statements and audits were right.

**Cost.**

- The second ledger. For 300,000 accounts and 900,000 devices that is about 0.6 GB with its garbage, by arithmetic; it was not run at that size. A node's 2.1 GiB becomes 2.7.
  With the worst flood that was measured as well (2.8 GiB, and 0.6 GB in the kernel), 4 GB may not be enough.
- The replay competes with syncs for the cores. That was not measured.
- The second ledger is never saved, so after a restart it begins at block 1 again, as the replay always did. The index keeps what it had flushed, and the node takes part at once.
- `status` counts such a node as ready. Only its log and `tallyline_indexed_height` show that it lacks its index.

**Tester.** On seven real nodes under load, the index was removed or damaged in 27 rounds, on up to all seven at once, with kills during the rebuild, nine handovers, and a damaged checkpoint or block as well: 1,760 statements agreed with each other and held every confirmed payment, and all seven audits passed. The first case now starts from the checkpoint, and with the fix taken out two of the store's new tests and the node's fail, and one more hangs. One thing broke (bug 786): a node without its index says `ready` and "2 to spare", so a rolling restart that trusts those can leave five nodes rebuilding at once, and then nobody gets a statement or the fate of a receipt; the build before the fix did not allow that. No test's limit, timing, workload or seed was changed, but `TestARestartReplaysOnlyWhatFollowsTheNewestCheckpoint` no longer noticed an index that was thrown away, and the test of other formats let the store choose which of two assertions applied.
