Status: fixed

Found by: the review of 13a9591.

# 106: a returning node waited out every round that it had missed

**How it showed.** While one node was down, two liars voted for nothing, so the others went from round to round. Once it was back, nothing was ordered for about as long again.

**Cause.** Peers show a node the votes of one round at a time. It waited out each round's last timeout, and those grow.

**Fix.** Once f+1 peers say that they have left its round, and so an honest one has, a node ends that round without a wait, and does not wait for a proposal's bundles in it. Timeouts have no bearing on safety.
It still takes the rounds one by one, so it sees every quorum that could undo its lock.

**Test.** `TestLong_ANodeThatWasAwayForManyRoundsJoinsTheLatestAtOnce` in `internal/consensus/comet`, with an outage of two minutes. The review's version could read a longer one from the environment.
The simulation's liars now do the same for four minutes, and its seed 6 finds the planted bug `missed-rounds-are-waited-out`.

**Cost.** A look at each session for every message. A missed round still costs a few round trips.

**Second reader.** Without the fix the test failed, after 97 s. By reading: the signer still guards every vote, and liars cannot end a round early, since an honest peer leaves one only after 2f+1 votes.
