Status: fixed

Found by: the model that tested the core, at a0af2978.

# 732: while the ledger's time was ahead, an outage of over a minute could stop it for days

**How it showed.** A ledger was founded with a date an hour ahead, of which the runbook says that everything works. Five nodes were killed for 80 s, and four started again.
All six were `ready`, and certified empty blocks, but no sync or order was confirmed until the two that had stayed up were restarted too. It halted in three runs of four, and in neither of two with a right date.

**Cause.** While the ledger is ahead of the clocks, each node runs its time on by itself. One that stays up counts an outage, and one that restarts cannot.
The restarted nodes were the median, so blocks followed them, and the others never took their reckoning back. To them every block was 80 s old, and so too old for commands. By reading, clocks that tick at different rates would part in the same way over weeks.

**Fix.** A node compares each new block's time with its own vote for the block before. If its reckoning was over 10 s ahead of that, it falls in with the block, but goes back no further than its own clock.
So nothing changes on a ledger that is not ahead, and an outage that most nodes saw is still counted before any command is judged.

**What failed on the way.** Taking up every block's time would lose the jitter of each block, and let liars slow the ledger's time. Judging age by the clocks alone would let a ledger that is ahead judge commands by the time before a partition. Neither was built.
The first form of the long test had an outage of 25 s, which was too short to fail without the fix.

**Tests.** `TestLong_ALedgerThatIsAheadGoesOnAfterAnOutageThatOnlySomeNodesSaw` in `internal/consensus`, and `TestANodeStopsCountingAnOutageOnlyIfTheChainIsAheadAndHasNotCountedIt` in its `comet`.

**Cost.** Such an outage is not counted in the ledger's time, so grants last that much longer, as they did when all nodes restarted. It takes two or three empty blocks to fall in.

**Tester.** The fix was taken out, and both tests failed for the stated reason. On seven real nodes with the ledger an hour ahead, a sync was confirmed within 7 s after each of these: six killed for 80 s and four restarted; five killed and all restarted, and then one stopped; four restarted 35 s apart; ten outages of 8 s in a row; and two paused through an outage of 80 s on links 0.2 s slow. After the last three, which ran under light trade, it went on confirming with each of three pairs of nodes down. Liars and wrong clocks were only reasoned about.
