Status: fixed

Found by: the simulation, seed 9192615, at 820dc5dc.

# 263: A node was sent to the archives by a peer that it never heard there

**How it showed.** `bloat: node1 has 72 files in its engine's folder` (that part is [264](264-a-file-for-every-start-of-the-engine.md)). Node 1 went between "taking part" at height 37 and "going back to the archives" 64 times.
Two liars withheld their votes on outcomes, so the committee needed node 1, and confirmed nothing.

**Cause.** The engine gives up once f+1 peers say that they have moved on, since one of them is honest and has a higher certificate. Here they were the two liars and node 2, which alone had the certificate of block 38, and had begun its block log there.
Catching up then asked for news, and took the first 2f answers. The liars showed old certificates, two honest nodes showed 37, and node 2 was always later than those four. So the node fetched nothing, and began the same session again.
The same could happen when the slowest peer alone has a handover, or the certificate of blocks that the node's archive has lost.

**Fix.** One rule in `rejoin`, whatever ended the session: a node that would begin a session at the same epoch and height as its last first listens to all its peers for a higher certificate or a handover.
The peer that was ahead may have failed since, so the wait has a limit. That doubles from 100 ms to 45 s, and starts afresh once the node has got further. Nothing changes in what a node believes or when it votes.

**Tests.** `TestANodeThatIsSentToTheArchivesHearsTheOnePeerThatIsAheadThoughItIsTheSlowest`, on virtual time, fails without the fix. `TestANodeDoesNotWaitForEverForBetterNews` holds the limit.
With this fix alone the seed runs as before until node 1 first goes back; it has block 38 three seconds later, and the seed passes.

**Cost.** A node that has missed the first block of an epoch may start up to 100 ms later. A node that has been stuck for a minute may wait 45 s more between two tries, though a handover ends the wait at once.
If the one peer that is ahead has a round trip of 9 s, the node needs four minutes.

**What failed on the way.** The first version kept its long wait after that wait had brought news; the test caught it. The test first allowed 12 sessions, but the slowest path takes 14, because the fetch has a doubling wait of its own.

**Tester.** At fb436362, the first test failed at all three delays with the fix taken out, both passed with it, and seed 9192615 passed. On real nodes, 13 handovers with two nodes killed, paused or slow across each, and then needed for the quorum, each confirmed a sync within 10 s; 29 rounds of kills, pauses, and empty or old disks under load lost none of 742 payments. The bug's own story needs two liars and was not staged on real nodes, so the long waits were tried only by the fix's tests. No older test changed.
