Status: fixed

Found by: the review of 13a9591.

# 205: a stranger who only opens connections blocks a change of committee

**How it showed.** One address opened 70 connections a second to a newcomer, and sent nothing. The present nodes could not reach its port in their ten seconds, and refused the change.
The same hid a handover at a retired node.

**Cause.** A node that could confirm nothing let in 60 callers a second, to keep time for catching up. The rest waited in the kernel's queue, first come, first served.

**Fix.** Every such node, whether it has no seat, is catching up or has no quorum, lets in 4,000 a second. What it paces is their first bytes, at the door's 500 turns a second,
which networks and then addresses share evenly. A caller that sends nothing takes no turn.

**Tests.** `TestLong_AStrangerWhoKeepsConnectingCannotBlockAChangeOfCommittee`, `TestLong_AStrangerWhoKeepsConnectingCannotHideAHandover`,
`TestLong_AStrangerWhoKeepsConnectingCannotHideANodeThatHasNoQuorum`, `TestANodeThatCanConfirmNothingLetsCallersBeginOnlyInTurn`.

**Cost.** In a rush, a node that is catching up makes up to 500 handshakes a second, not 60, and turns away the callers for whom it has no place, where they used to wait.
More than 4,000 connections a second still fill the kernel's queue: that is the plain flood of SECURITY.md.
With three of seven nodes killed for 6 s at the burst's rate, a device uploaded 16 KB, not 8, since it is refused more often. The median wait went from 4.1 to 6.4 s, p99 from 12.4 to 13.6 s,
and the median until it had read its account from 5 to 42 s. That is one run each on an overloaded machine, between builds that differ in other fixes too; an earlier run with this fix had 4.1, 13.3 and 5 s.

**Second reader.** The three long tests failed at the old pace, and the fourth with the turns taken out. In two pairs of runs with the quorum away for 6 s, a device uploaded 6.1 and 7.7 KB against 4.0 and 4.4 at the old pace, and p99 was 9.4 and 10.6 s against 8.9 and 9.1.
The 42 s did not come back, at half the size; by reading, it is the client's own rule that a refill of over 5 s in a rush puts off its reads for 20 to 70 s.
