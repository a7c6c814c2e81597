Status: fixed

Found by: a review of promise N10, by reading.

# 910: a command could be judged by a time over a minute old

**How it showed.** A review of promise N10, by reading. Then four engines with the real heartbeat of 30 s came up on a chain whose time was 61 s old, and the first proposer put a command in its block. The block was decided.

**Cause.** The minute was the proposers' limit, of two heartbeats. Voters allowed 10 s more, so a lying proposer had 70 s.
Failed rounds added to both with no bound (11 s by the tenth), so honest proposers could pass the minute too. So did the pause of [850](850-a-pause-makes-every-block-stale.md).

**Fix.** One ceiling. A voter refuses commands in a block that is over 60 s old, and a proposer leaves its block empty after 50 s. With a short heartbeat, failed rounds and the pause still add time, up to those limits.

The age is taken when a block is proposed, by the clocks as the voter has heard them. A block that 2f+1 nodes backed is not judged again, since it may be decided already.
So an outage can come between that and its confirmation, but its commands were all sent within the minute.

**Tests.** `TestALyingProposerCannotHaveACommandJudgedByATimeJustOverAMinuteOld` in `internal/consensus`, and `TestNeitherFailedRoundsNorAPauseLetACommandIntoABlockOverAMinuteOld` in its `comet`. Both fail without the fix.

**A test that changed.** `TestNoCommandIsProposedInABlockDatedBeforeAnOutage` had a heartbeat of a minute, which no committee has, and demanded a command in a block just over a minute old.
It has the real heartbeat now, and the same ages in heartbeats: a command after one, and none after three.

**Cost.** No format changed. These are single runs of seven engines with the real heartbeat, on a busy machine.

- [Bug 141](141-four-clocks-against-one.md) begins 10 s sooner, at the minute that the README gives. With two nodes down and a clock 65 s slow, commands were confirmed before the fix, and are not now.
  At 53, 55 and 58 s they are confirmed, but only at the slow node's turns, which is one block in seven. At 40 and 49 s nothing changed.
- A height whose rounds fail until its time is 50 s old gets an empty block, and commands wait for the next. An idle committee's time is up to 30 s old already.
  With every message 1.5 s late, five nodes confirmed three commands in turn in 53 s, against 50 s before. With two liars too, whose clocks were an hour slow, it was 70 s against 56 s.
- By reading, a network on which every height takes over 50 s to reach a proposal that succeeds would confirm nothing. There is no fresh time to judge by on it.

**Runs.** The tests of `internal/consensus` pass, the long ones too, and so do 200 seeds of the simulation from 9,810,001. The planted bug `timeouts-start-afresh` is still caught, first by seed 22.

**Second reader.** Both tests failed without the fix. The changed test is as strict, and passes with the fix or without it. No lasting halt was found with clocks that raise no `ClockSkew` alert.
By reading, liars can spoil an honest proposer's first round but not a later one, and cannot hold back a height that five honest nodes vote for. So some heights in each lap reach an honest proposal in about 12 s.

Seven whole nodes were then run on virtual time with the real heartbeat, with and without the fix, from one seed. The liars' powers were granted by a throwaway change to the engines, and not played out in messages:
the longest backoff throughout, no skipping, 12 s lost in every first round with commands, and 20 s in each round that a liar proposed in. The liars were silent, or dated their votes 100 hours early. Honest clocks were 20 s apart.
All of ten batches of orders were confirmed in each run, even with every message 1.2 s late and a pause of 15 s after each block. The slowest batch then took 234 s, against 52 s without the fix.

With those powers and one honest clock 50 s slow, all were still confirmed. At 55 s none was in eight minutes, and without the fix all were, by times up to 79 s old.
That is [141](141-four-clocks-against-one.md) beginning sooner, and it is a cost of keeping the minute. When messages between honest nodes suddenly became 2 s late, their links kept dropping and nothing was confirmed, with the fix or without it. That was [970](970-links-drop-on-a-slow-network.md).
