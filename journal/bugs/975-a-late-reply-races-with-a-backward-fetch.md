Status: fixed

Found by: CI, with the race detector.

# 975: A reply that came late raced with a backward fetch

**How it showed.** `.ci/run` failed at f6b9ecf2: the race detector reported `fetchBackwards`, during `TestBlocksWithNoCertificateInReachAreFetchedFromOneSlowPeerPastALiar`. The same lines had passed every earlier run.

**Cause.** A node asks several peers for a run of blocks, and goes on with the first good reply. The check of a later one read the point that the fetch had reached, while the fetch was moving it.
That reply is thrown away, so by reading, at most the note of its peer's speed could have been wrong.

**Fix.** The check has its own copy of the height. The two other checks that run beside their fetch read nothing that changes.

**Test.** `TestLong_RepliesThatComeTogetherDoNotRaceWithABackwardFetch` lets the peers' replies come at one moment. Under the race detector it failed 8 times of 8 without the fix, and passed 5 of 5 with it.

**Cost.** None.

**Second reader.** With the fix taken out the detector reported the race, and with it the test passed. By reading, the checks in `fetchSpan` and `fetchBackwards` now read nothing that their fetch changes.
