Status: fixed

Found by: a model that tested the operator's tools.

# 2881: A quiet committee noticed a silent node late

**How it showed.** With one node down, one frozen and no syncs, `QuorumAtRisk` fired after eight minutes. With a trickle of syncs it took three.

**Cause.** A peer counted as silent only after 32 blocks without its vote, and an idle committee takes over five minutes to decide those.

**Fix.** A peer is also silent once it has missed four blocks and has sent no vote for 45 s. Only reports of health use that.

**Cost.** A node reads its clock for each new vote. No format changed.

**Test.** `TestLong_AQuietCommitteeNoticesASilentNodeWithinAFewBlocks`, in `internal/node`.
