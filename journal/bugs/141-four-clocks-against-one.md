Status: open

Found by: the model that wrote the fix of 113.

# 141: with five nodes up, a slow clock that is not behind the ledger lets no command in

**How it shows.** Two nodes are down, and one of the other five has a clock that is over a minute slow, but not behind the ledger's time: the five were off for longer than it is slow, or it has drifted while they ran.
The ledger's time follows that clock, the others find every block stale, and nothing is confirmed until the clock is put right or a sixth node starts. `status` names the clock.
Two slow clocks among five do the same, unless they were set back while the other three nodes ran. This is what is left of [bug 113](113-one-slow-clock-among-five.md).

**Why it is not fixed.** Four right clocks and a slow one look exactly like four fast clocks and a right one. To confirm, the nodes must either follow the four, or judge commands by the one.
The first lets four wrong clocks, two of which may be liars', move the ledger's time ahead for good. The second may judge a command by a time that is long past. A halt is the only one of the three that can be undone.

**What is fixed.** The argument does not cover two clocks that are set back while the nodes run. The ledger then ran 1% slow, as if it were ahead, until every block was stale.
A node now remembers the last time that a quorum's clocks reached. While up to f clocks are well behind the ledger, it counts on from there by its steady clock, and never beyond its own or f+1 clocks' time. That can only count time that has passed, so no clock can move the ledger ahead by it.
The cost is that a ledger which is ahead stops losing its 1% while just five nodes are up and three are still fast. `TestClocksThatAreSetWhileTheirNodesRunNeitherHoldTheChainBackNorMoveItAhead` shows both sides.

We did not have a node ignore a step back of its own clock, since it would then also ignore an operator who puts five fast clocks right. Nor are two clocks simply passed over: three could then move a ledger that is ahead as far as they liked.

**Test.** `TestLong_OneSlowClockThatIsNotBehindTheLedgerHoldsUpNoCommand` in `internal/consensus`, which is expected to fail. `TestFourFastClocksAmongFiveNodesMoveNoBlock` is its mirror.

**Second reader.** The argument holds, and the case takes three faults: two nodes down and a wrong clock.

Since [910](910-a-time-over-a-minute-old.md), it can begin once the clock is 50 s slow, if the other two nodes lie and spoil rounds.

**Read again** by a model that had not seen the argument. It shows that no rule serves both this case and its mirror. Both are beyond two faults, so halting is a choice and is not forced. It is the right one, since beyond the fault model the ledger may stop but must not answer wrongly. Nothing was changed.
