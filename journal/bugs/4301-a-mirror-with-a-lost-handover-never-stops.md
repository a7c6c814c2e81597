Status: fixed

Found by: a tester, at e5629717.

# 4301: A mirror whose handover the committee had given up never stopped

**How it showed.** The stewards accepted a loss that took a handover with it, while the mirror was away. The mirror came back, stored nothing, called the honest nodes liars, and went on serving the lost handover.

**Cause.** It asked only for news since its own epoch. A lost handover verifies for ever, and the committee's later certificates do not verify under it.

**Fix.** After 40 s with no higher certificate, a mirror compares its handovers with the nodes', as a node does. If more than f follow another in the place of one whose block it has, it exits with `rolled_back`. If it had only been told of the lost one, it turns to theirs. Nodes of an earlier release do not answer a mirror on that topic.

**Test.** `TestLong_AMirrorStopsIfTheCommitteeHasGivenUpItsHandover`, in `internal/node`.
