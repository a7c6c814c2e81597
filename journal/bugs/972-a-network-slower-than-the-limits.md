Status: open

# 972: nothing is confirmed where every message takes five seconds

**How it showed.** This is what remains of [970](970-links-drop-on-a-slow-network.md). With five honest nodes whose messages were all 5 s late, on virtual time, no batch of orders was confirmed in eight minutes. At 4.5 s all ten were.

**Cause.** A dial has 10 s, so no link opens. Other waits are fixed too. By reading, the probe before a change of committee has 10 s for three round trips, so a change is refused once messages take about 1.7 s.
Fetching a missed bundle has as long, and needs as many trips on a new link.

**What was tried.** A dial was given 60 s. All ten batches were then confirmed at 5 s, the slowest in 162 s, but none at 6 s or at 10 s. We did not find which wait stops those.
It was not kept: it gained under a second, and a peer's other address would be tried only after a minute. The probe was left alone, since it must end before the steward's call does, at 16 s.

Some limit must remain. Commands are judged by a time that is at most a minute old ([910](910-a-time-over-a-minute-old.md)), and that time comes from the votes of the height before. We have not shown that the limit must be this low.

**Test.** `TestALinkOpensOverAPathOfSixSecondsEachWay`, which is expected to fail.
