Status: fixed

Found by: the review of 13a9591.

# 204: long queries stop everyone's reads

**How it showed.** On lines of 50 Mbit/s, one steward or three members sent the longest queries. None of 100 devices could read its account in 30 s.

**Cause.** A query goes whole to the peers who are to sign its answer. It waited in the link's queue, first come, first served, and stayed there after its caller had gone.

**Fix.** Requests wait for each peer's link in a queue that shares its time evenly among accounts, and among the stewards' keys. The link holds one at a time.
A request leaves the queue when its caller goes, or when enough others have signed.

**Tests.** `TestLong_OneStewardsLongQueriesCannotStopAllReads` and `TestLong_ThreeMembersLongQueriesCannotStopAllReads`. During the attacks all 100 devices read their accounts, in 0.3 and 1.1 s.
Under the race detector, at a load of over 300 on 32 cores, they failed all three times. The tests' own process, which carries all traffic between the nodes, had fallen behind:
its 30 s took up to 70, and its attacker sent 7 Mbit/s, not 26. They keep their limits and load, and CI runs them without the detector.

**Cost.** A goroutine and a turn in a queue for each peer that is asked.

**Second reader.** With the queue taken out, both tests failed: none of 100 devices read its account. They are the review's tests, with its load and limits, and lose only the search for races by running without the detector.
