Status: fixed

Found by: a model that had not written the code, by a test.

# 3481: A liar could earn itself a longer wait by being slow

**How it showed.** In a rush, each of two liars took a few hand-ins slowly, and then told the shop to stay away. Its receipts settled after up to 144 s, where the release before allowed 110. No release had this.

**Cause.** A device stays away for longer after a slow visit, which it takes for a sign of a crowd. A liar can make a visit slow by itself, so each cost the visit and then the longest wait.

**Fix.** The first f nodes that put a device off may all be liars. So each of those visits and the wait after it last no longer than `LongestRushWait` together, though the device always waits a second or two.

**Test.** `TestTwoLiarsWhoDrawAVisitOutBeforeTheyPutAShopOffHoldItUpFor110SecondsAtMost`, in `client`.

**Cost.** In a true crowd, a device's first two returns may come sooner, by up to the length of its visit.
