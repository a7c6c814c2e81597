Status: fixed

Found by: a model, in [the review of the final fixes](../review-of-the-final-fixes.md).

# 4002: A liar that hangs up after each answer can draw a return out beyond the promise

**How it shows.** In a great crowd, one liar puts a shop off for 55 s. The shop pays meanwhile, so it needs a refill when it comes back. The other liar takes 7.85 s over each handshake and 7.9 s over each answer, and then hangs up. The shop settles after 118 s, where the promise is 110 s. By the timers in the code, the worst case is about 135 s. Nothing is lost, and a sync that its member asks for is not so patient.

**Cause.** The 55 s leave room for a second visit of 53 s, which allows for one handshake. Only hand-ins count towards a node's stay, so the refill and the first read are not bounded by it.

**Fix.** Every request of a return counts towards the node's stay, and the same shop settles in 87 s. Counting them in full would have made a payee that had queued for 16 s at an honest node leave it and queue again. So a request with no hand-ins counts for half a stay at most. In 1,500 more of the review's random plots, the longest delay was then 92 s.

**Tests.** `TestALiarThatHangsUpAfterEachAnswerHoldsAShopUpFor110SecondsAtMost` and `TestAReturnStaysWithAnHonestNodeAtWhichItHasQueuedForLong`, in `client`.
