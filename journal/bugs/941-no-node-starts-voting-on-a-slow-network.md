Status: fixed

Found by: the model that fixed [940](940-a-change-refused-on-a-slow-network.md), in running whole nodes with that fix.

# 941: no node began to vote where a message took over 2.5 s

**How it showed.** With every message 3 s late, a committee handed over, and the new one confirmed nothing in twelve minutes of virtual time. No node was voting.
By reading, the same befell any node that restarted on such a network. The runs of [970](970-links-drop-on-a-slow-network.md) began with nodes that were voting already.

**Cause.** A node signs nothing until 2f peers have reported where it stands. That call had 15 s, and on a new link it takes three round trips. Giving up closes the link, so every try began again.

**Fix.** The call has 45 s, which is enough on any path on which a link opens. Each peer is asked separately, so a liar that is silent delays only its own report.

**Test.** `TestAStartingNodeGetsAReportOverASlowPath`. It fails without the fix at 2.6 and 4.5 s. The runs of whole nodes are in 940.

**What failed on the way.** Adding three measured round trips to the 15 s failed that test at 4.5 s, where the call ended before its handshake could be timed.

**Cost.** A peer that keeps its link alive but does not answer is asked again after 45 s and not 15. No format changed.

**Tester.** The fix was taken out, and its test failed at both delays. On seven real nodes over TCP with every packet 3 s and 4.5 s late, a restarted node voted again after 43 s and 66 s. After a change of committee on each of those networks, all seven new members voted, and the order was confirmed as done. Each was run once, with no liar.
