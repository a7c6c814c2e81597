Status: fixed

Found by: a tester, at e5629717.

# 4241: A node could not be moved while two others were down

**How it showed.** With five nodes up, one was started at its new addresses, as the runbook says. Every sync then failed, and so did the order that would have ended that, with `not_cleared`.

**Cause.** Peers called the node only at the address in the roster, so it was a third fault until the handover, and the handover needed it.

**Fix.** A node that an order moves is asked for its clearance at its new address. Once a node has seen the stewards submit that order, it dials the moved node at both addresses.

**What is left, and why.** From when the node stops at its old address until the stewards submit the order, it counts as down. No design avoids that for the time that it is off, and the runbook now says so. We considered having a node announce its own port, and dialling that at the address that its calls come from. We did not build it, since nodes would then dial addresses that nobody had published.

**A tester's find.** We tried the fix with one steward, who submits at once. The runbook has two, and `--propose`, which needs a block, so its steps still failed. By file, the order ended the stop in 10 s. The runbook now gives that way.

**Test.** `TestLong_ANodeIsMovedWhileTwoOthersAreDown`, in `internal/node`.
