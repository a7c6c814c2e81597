Status: fixed

Found by: a tester, at e5629717.

# 4220: A node that had been away never caught up while the committee was busy

**How it showed.** Seven nodes, 30 ms apart, each used 90% of a core. One was stopped for 20 s. It was some 450 blocks behind 45 s after its start, with half of its core idle, and an emptied one was 1,179 behind after five minutes. Three short outages thus added up, and stopped the committee.

**Cause.** The uplink timed its probes in user space. A busy node turns to a packet 10 to 50 ms after it came, which looked like a queue on the line, so the rate for replies fell to its floor. Each peer then sent 0.5 MB/s while the committee made 1.6. The pace also forgave only 5 ms of lateness, so a busy node could not have used a higher rate.
The node made it worse by asking further peers for the same 15 MB.

**Fix.** Each end of a probe takes off the time since its kernel had the packet, and the pace makes up for the node's lateness. A span that still comes slowly is shared out, so that each peer sends different blocks of it. [Catching up under load](../catching-up-under-load.md) has the options and the figures.

**Cost.** Probes have a new topic, `line-trip`, and a node goes on serving and using the old one with earlier releases. A busy node may send up to 55 ms of its rate at once, where it sent 5. A liar can spoil one shared span in each run of a node, which wastes up to 16 MB of its line. Other systems than Linux do not say when a packet came, and have only the sharing.

**Tests.** `TestBusyProcessorsAreNotTakenForAQueueOnTheLine`, `TestABusyNodeSendsItsRateInTheTurnsThatItGets` and `TestANodeOfAnEarlierReleaseIsProbedAndAnswered`, in `internal/peer`, and `TestPeersWithFullUplinksEachSendAPartOfASpanWhateverTwoLiarsDo`, in `internal/node/catchup`.
