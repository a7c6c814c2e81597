Status: fixed

Found by: a model that read 162f7bdf and had not written it.

# 1860: liars drew a node out of a round before its prevote, and the committee halted

**How it showed.** In a test of seven nodes. One honest node has leapt from round 0. Two liars tell a second, which is still waiting for commands, that they have left too, and then fall silent.
The other three stayed in round 0, with four prevotes and two precommits.

**Cause.** The fix for [1740](1740-a-returning-node-waits-in-a-deserted-round.md) fired the round's last timeout, on which CometBFT precommits but does not prevote. So the round could have only four prevotes,
and the three could not precommit. Nor could they leave by the new rule, since only two honest nodes were ahead. With four nodes it cannot happen, as two are then f+1.

**Fix.** A node that has not prevoted in a deserted round first fires the timeout of its proposal, and leaves at its next look. So whoever leaves a round without a quorum to show has cast both votes in it, as after a leap.

**Test.** `TestLiarsCannotDrawANodeOutOfARoundThatNeedsItsVotes` in `internal/consensus/comet`. It halted in 6 of 8 runs without the fix, and in none of 8 with it.
Its first draft failed either way: `Hurry` cannot wake a node unless five hold the bundle. The simulation's liars never lie about their round, so no seed could have found this.

**Cost.** About a second more in a deserted round, for a node that was idle.

**Second reader.** It read the fix, and found nothing.
