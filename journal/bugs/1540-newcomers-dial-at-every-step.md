Status: fixed

Found by: the simulation, in seeds 4430263 and 77.

# 1540: Newcomers on a slow network hold up a change of committee for minutes

At 1.2 s each way, a new node took over 80 s to catch up with a few dozen blocks, and the committee missed its deadline for two handovers.

**Cause.** Nearly every step dialled a new link. After an accepted loss, the node also fetched a span from every peer, and threw each away.

**Fix.** A node that is rejoining keeps spare links to far peers, and turns back at the first such span. [The design](../snapshots.md#spare-links) has the figures.

**Test.** `TestACallOnASpareLinkTakesOneRoundTrip` and `TestOneSpanThatFallsShortOfAnAcceptedLossIsEnoughToTurnBack`.
