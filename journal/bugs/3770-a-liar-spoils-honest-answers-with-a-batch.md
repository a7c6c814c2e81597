Status: fixed

Found by: [the review of cheaper reads](../review-of-cheaper-reads.md). No release had it.

# 3770: A liar spoilt honest nodes' answers by signing in a batch

**How it would show.** A lying peer signs the true answer, but always in a batch. The honest node took that vote, even if the query had no salt. The caller then refused the whole answer, and took the honest node for a liar.
That hit every read but a salted update: statements, accounts, proofs, and all that a device of an earlier release asks, under any version of the rules. The liar's votes counted as good, so it went on being asked.
With two such liars among seven real nodes, 23 of 40 answers from honest nodes were refused. A liar that answers more quickly than its peers is asked more often.

**Cause.** The node judged a vote by a rule of its own, and not by its caller's. A leaf of zeros had already needed a special case for the same reason.

**Fix.** The node now makes the caller's two checks: the query must have a salt, and the path must lead from the answer to the root that was signed. The special case is gone. A vote that fails counts as a refusal, so another peer is asked. None of the 40 answers is then refused.

**Tests.** `TestLiarsWhoSignEveryAnswerInABatchCannotSpoilAnHonestNodesAnswer` and `TestNoVoteComesOfASpoiltBatch`, in `internal/node/query`.
