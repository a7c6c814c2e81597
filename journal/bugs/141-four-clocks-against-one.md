Status: open

Found by: the model that wrote the fix of 113.

# 141: with five nodes up, a slow clock that is not behind the ledger lets no command in

**How it shows.** Two nodes are down, and one of the other five has a clock that is over a minute slow, but not behind the ledger's time: the five were off for longer than it is slow, or it has drifted while they ran.
The ledger's time follows that clock, the others find every block stale, and nothing is confirmed until the clock is put right or a sixth node starts. `status` names the clock.
Two slow clocks among five do the same. This is what is left of [bug 113](113-one-slow-clock-among-five.md).

**Why it is not fixed.** Four right clocks and a slow one look exactly like four fast clocks and a right one. To confirm, the nodes must either follow the four, or judge commands by the one.
The first lets four wrong clocks, two of which may be liars', move the ledger's time ahead for good. The second may judge a command by a time that is long past. A halt is the only one of the three that can be undone.

**Test.** `TestLong_OneSlowClockThatIsNotBehindTheLedgerHoldsUpNoCommand` in `internal/consensus`, which is expected to fail. `TestFourFastClocksAmongFiveNodesMoveNoBlock` is its mirror.

**Second reader.** The argument holds, and the case takes three faults: two nodes down and a wrong clock.

Since [910](910-a-time-over-a-minute-old.md), it can begin once the clock is 50 s slow, if the other two nodes lie and spoil rounds.
