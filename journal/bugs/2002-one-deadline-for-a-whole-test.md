Status: fixed

Found by: CI, which refused a change. A model that studied the failure found the cause.

# 2002: One deadline for a whole test

**How it showed.** `TestLong_ANodeThatIsFarBehindKeepsItsBlocksAndItsIndexAcrossASnapshot` ended with a bare `context deadline exceeded`, though nothing had hung.

**Cause.** Every committee in the tests of `internal/node` had two minutes for all that its test did. The processor sets the pace of this test, so a busy machine failed it.

**Fix.** The same two minutes now bound each step: a wait, an enrolment, a node's start, an order that pads the archive, fifty blocks, the last syncs, and the check.
Trade in the background is no step, so it cannot hide a hang. A test that fails says which step was its last, and gives each node's health. `check.Run` keeps each node's last answer in its error.
Limits that a test sets for itself are unchanged, and the two tests that ran alone run beside the others again.

We did not count each block or sync as a step, since a committee that crawls would then pass.

| Under the race detector, four copies on two cores | Failed | Time |
|---|---|---|
| before | 4 of 4, while setting up | 121 s |
| after | 0 of 4 | 574 to 578 s |

A planted hang, with one node of four paused and another killed, still fails after two minutes.

**Cost.** A test may take longer in all. These tests no longer notice a node that has merely become a few times slower, which is left to the benchmarks.

**Tests.** That test, and `TestACheckThatIsCutShortSaysWhatTheNodeLastAnswered`.

**The second reader,** a model that wrote none of this, found it weaker: repeated stalls of 60 to 110 s, and blocks that take 2 s each, would pass. So without the race detector a test again has 120 s in all, and CI runs the two snapshot tests that way as well.
The package's other long tests run in CI only under the detector, where each step has 120 s. `make test-long` holds them to the old limit.
