Status: fixed

Found by: a model that had not written the code, by a test.

# 3481: A liar could earn itself a longer wait by being slow

**How it showed.** In a rush, each of two liars took a few hand-ins slowly, and then told the shop to stay away. Its receipts settled after up to 144 s, where the release before allowed 110. No release had this.

**Cause.** A device stays away for longer after a slow visit, which it takes for a sign of a crowd. A liar can make a visit slow by itself, so each cost the visit and then the longest wait.

**Fix.** Only a slow refill lengthens the time away. A device asks other nodes for that within a second or so, so a liar cannot draw it out.
We also tried letting each of the first f visits and its wait last 48 s together. That passed the test too, but the other rule needs no second bound.

**Test.** `TestTwoLiarsWhoDrawAVisitOutBeforeTheyPutAShopOffHoldItUpFor110SecondsAtMost`, in `client`.

**Cost.** In a true crowd, a device's second return may come after 16 s, though its node asked for 30.
