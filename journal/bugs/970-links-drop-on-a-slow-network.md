Status: fixed

Found by: a model, as second reader of the fix of 910.

# 970: links kept dropping where a message took two seconds

**How it showed.** In the second reading of [910](910-a-time-over-a-minute-old.md), messages between five honest nodes became 2 or 3 s late, and nothing was confirmed.
Promise N1 says that any five nodes that reach each other confirm, and no document bounds the delay. The simulation draws 1.2 s at most.

**Cause.** Fixed limits in `internal/peer`. A link ended after about 4 s without an acknowledgement, which the peer may hold for a second, so a round trip of over 3 s could end it.
A dial and each end's handshake had 5 s, so over a round trip that long no link opened.

**Fix.** A link waits longer by what its own handshake took. On a path that becomes slow it ends once, and the next one lasts.
A dial has 10 s. The caller's handshake has 5 s more than the dial took, and the other end's has 15 s. What is still too slow is [972](972-a-network-slower-than-the-limits.md).

**Test.** `TestLinksLastOnAPathThatHasBecomeSlowAndStillEndWhenItIsCut`, on virtual time. It fails without the fix at each of 2, 3 and 4.5 s.

**Runs.** Seven whole nodes on virtual time, two of them silent, from one seed, with the second reading's throwaway harness. All of ten batches of orders were confirmed with every message 2, 3, 4 and 4.5 s late.
The slowest batches took 35, 87, 59 and 107 s. The tests of `internal/peer` and `internal/consensus` pass, and so do 60 seeds of the simulation from 9,830,001.

**Cost.** No format changed. A link that was opened on a fast path ends as soon as before, and a dial to a frozen process fails as soon.
A dial to an address that swallows packets fails after 10 s and not 5, so the peer's other address is tried, and `status` shows the broken link, that much later.
By reading, TCP's backoff can then make a link come back 2 s later after a partition. A stranger can hold a place for a handshake for 15 s, until the door is full and puts it out.

**Second reader.** With the handshake's time ignored, the test failed at all three delays. Nothing broke. On virtual time, a peer that froze in its handshake failed the dial after 5 s, as before.
One that stalled there for 4.9 s and was then cut off was noticed after 10 s and not 5. A caller that stalled for 14 s, which is near the most that it can, was noticed after 19 s.
By reading, that gives a liar nothing, since it could always keep a link by acknowledging. A change of committee that names an address which swallows packets is refused after 10 s and not 5.
