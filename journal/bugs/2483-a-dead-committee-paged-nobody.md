Status: fixed

Found by: a model that tested the operator's tools.

# 2483: A committee that had lost all its data paged nobody

**How it showed.** After a change of the bylaws, all seven nodes were restarted empty. They said `catching_up` for ever, and `QuorumLost` did not fire.

**Cause.** A node began to time the wait for a certificate only when it first took part. These had heard of the handover from a mirror, and waited for its blocks, so they never took part.

**Fix.** That wait is timed from the start. Until a node takes part, loading its archive, a snapshot on its way, or a new block each begin it afresh.

**Cost.** A starting node that gets no block for 45 s now says `no_quorum`, even if its own line is the cause.

**Test.** `TestLong_NodesThatCanNeverTakePartReportALostQuorum` in `internal/node`.
