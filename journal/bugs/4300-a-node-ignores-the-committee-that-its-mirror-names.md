Status: fixed

Found by: a tester, at e5629717.

# 4300: A restored node never called the committee that its mirror had told it of

**How it showed.** A node was restored from a backup whose other nodes had all since left. Its mirror told it of the present committee at once, but it stayed `no_quorum` until it was restarted, and logged that the ledger might be lost.

**Cause.** The node waited to hear from the peers of the roster that it had begun with. Only those peers could end that wait.

**Fix.** `Hear` also ends when the node follows a handover that it has learnt of in any other way.

**Test.** `TestLong_ANodeCallsTheCommitteeThatOnlyItsMirrorTellsItOf`, in `internal/node`.
