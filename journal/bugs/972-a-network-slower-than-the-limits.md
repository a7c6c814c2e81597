Status: open

Found by: the model that wrote the fix of 970.

# 972: nothing is confirmed on a very slow network

**How it showed.** This is what remains of [970](970-links-drop-on-a-slow-network.md). With five honest nodes whose messages were all 5 s late, on virtual time, no batch of orders was confirmed in eight minutes. At 4.5 s all ten were.

**Cause.** A dial has 10 s, so no link opens. Other waits are fixed too. By reading, fetching a missed bundle has 10 s, and needs three round trips on a new link.

A change of committee was refused from about 1.7 s, which is [940](940-a-change-refused-on-a-slow-network.md). Its limits now grow with the round trip to a quorum, and changes finished at up to 4.5 s.
They did not grow for a few slow nodes among quick ones, so a new node that alone was 2 s away was said not to answer.

**What was tried.** A dial was given 60 s. All ten batches were then confirmed at 5 s, the slowest in 162 s, but none at 6 s or at 10 s.
It was not kept: it gained under a second, and a peer's other address would be tried only after a minute.

A second reader found what stops those: `maxBackoff` in `internal/consensus/comet/pace.go`. No height starts with a wait of over 5.97 s for its proposal, and further rounds add only 50 ms each.
At 6 s the proposal just misses it, so heights took several rounds of 12 to 24 s, and a block whose time is over 50 s old is left empty. At 10 s no height was decided in 17 rounds.

So that cap was raised too. These are single runs of seven whole nodes on virtual time, from one seed, with eight minutes for each of ten batches. The slow networks had the 60 s dial and two silent nodes.
The liars had the powers that the second reading of 910 granted them, among them the longest wait throughout, with messages 1.2 s late and a pause of 15 s after each block.

| Longest first wait | Messages 6 s late | 8 s | 10 s | Against the liars |
|---|---|---|---|---|
| 6 s, as it is | none confirmed | not run | none | all, the slowest in 234 s |
| 9 s | all, the slowest in 193 s | not run | not run | one, and then none |
| 13 s | all, the slowest in 193 s | all, the slowest in 244 s | three, and then none | all, the slowest in 304 s |
| 20 s | not run | not run | three, and then none | not run |

This was not kept either. The same wait is what each silent proposer can cost, and it comes out of the minute below. It gains a few seconds on a very slow network, and in one run liars then stopped commands on a far better one.

Some limit must remain. Commands are judged by a time that is at most a minute old ([910](910-a-time-over-a-minute-old.md)), and that time comes from the votes of the height before.
At 10 s, commands were already judged by times 59 s old, and a longer wait changed nothing. We have not shown that the limit must be as low as 5 s.

**What is fixed.** Five nodes of seven now confirm with every message 8 s late. [A later reading](../limits-read-again.md) found that the wait for a proposal had since come to follow the measured round trip, so `maxBackoff` could stay.

- A link still gives up its dial after 10 s, but the attempt goes on for 20 s. If it is answered, the next link to that address waits that long. A longer wait for every dial would have put off a peer's other address, and the end of each partition.
- A call for a report waits 75 s, and not 45. After each 25 s, another is made beside it. A first try had only the longer wait, and was undone: a node whose calls were lost took 75 s to ask again, which failed `TestLong_ANodeBeyondItsPeersBlockLogsIsToldToUseTheArchive`.
- The fetch of a missed bundle has three round trips to a quorum more than its 10 s, and the small calls of catching up can grow to 65 s.
- The limits of a change of committee follow the round trip to any node that the change cannot do without. Such a node could make the change fail anyway. One that alone is over 5 s away is cleared only at the second try.

**What is open.** Beyond 10 s each way no link opens, and from about 9 s nothing is confirmed. We have shown only that some limit must remain, at 25 to 30 s. At 8 s a confirmation outlasts a node's longest wait of a minute, so the caller must ask again, and nodes report a lost quorum between blocks.

There is a fix left to try. In single runs on virtual time with `MaxTrip` at 50 s, the same committee confirmed at 9, 12 and 15 s. With `slowest` in `internal/tempo` at 25 s as well, it confirmed at 18 s, but not at 22 s.
That was not kept, since it lengthens every wait below, and the fault tests have not been run with it.

**Cost.** No format changed. A dial to a silent address keeps its socket for 20 s and not 10. A stranger can hold a place for a handshake for 25 s and not 15, until the door is full.
A node that lacks a decided bundle asks for reports every 2 s, so it can have about 75 calls open to a silent liar, where it had 22.
A liar that a change needs, as a change of rules needs every node, can put its refusal off for about three minutes.

**Tests.** `TestALinkOpensOverAPathOfSixSecondsEachWay`, `TestADialWaitsLongerOnlyWhileItsAddressIsKnownToBeSlow`, `TestASlowAddressIsMeasuredThoughItsCallerGivesUpFirst`, `TestAStartingNodeGetsAReportOverASlowPath`, `TestAStartingNodeAsksAgainWhileItsFirstCallStillWaits`, `TestPeersThatAreEightSecondsAwayAreHeardAboutADamagedBlock`,
`TestANewNodeThatAloneIsFarAwayIsCleared`, `TestANewNodeThatAloneIsEightSecondsAwayIsClearedAtTheSecondTry` and `TestLong_ABareQuorumConfirmsThoughEveryMessageTakesEightSeconds`.
`TestALinkOpensOverAPathOfElevenSecondsEachWay` is expected to fail.

**A further reader.** A model read the dial, the calls for reports and `internal/tempo`, and repeated no run. They are as described. The limit of 25 to 30 s follows from taking a block's time from the votes before it, so it is a limit of this design, and nothing excuses the range below it.
The test that is expected to fail shows only that no link opens at 11 s. No test shows that nothing is confirmed at 9 s, where links do open.
