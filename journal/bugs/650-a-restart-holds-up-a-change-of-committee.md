Status: fixed

Found by: CI.

# 650: A node's restart holds up a change of committee for 15 seconds

**How it showed.** `TestLong_AHandoverFinishesWithTwoLiarsWhenAnHonestNodeCrashesAtAnyStep/staying` ran out of its two minutes in CI. Two of its six steps took 17 s each even on a quiet machine, though the node that crashed was back in 2 s.

**Cause.** A node that gathers clearances asked each peer once. Its call to the node that crashed failed, and it then waited out its 15 s for the two silent liars, although the clearance that it lacked could be had again.
The steward's client was waiting on such nodes too. Probes had the same flaw: a node that was down for over 4 s was not probed again, while those of the liars were waited for until 10 s.

**Fix.** For as long as a gathering or a round of probes is still waiting for somebody, it goes on trying the nodes that it could not reach. Neither waits any longer than before.

**Tests.** In `internal/node/membership`, on a simulated clock: `TestANodeThatRestartsIsAskedAgainForItsClearanceWhileLiarsAreSilent`, `TestANodeThatRestartsIsProbedForAsLongAsLiarsAreWaitedFor` and `TestANodeThatIsDownDelaysNoRefusalOfAChange`.
The test that showed it is unchanged, and runs among the others again. Side by side on eight cores, without the race detector, those two steps took 17 and 18 s before the fix and 2.5 and 2.1 s after it, and the whole 51 s and 23 s.

**Cost.** Up to four more calls a second to a node that is down, for at most 15 s.

**What remains.** That test is six handovers, and takes about 100 s of processor time under the race detector. It still ran out of its two minutes at a load of 230 on 32 cores, where each block took about a second.
A peer that has answered with a refusal is not asked again in the same gathering.

**Second reader.** The two tests of a restart fail with the retries taken out. By reading, no node is counted twice, and no wait is longer than before.
