Status: fixed

Found by: a model that had not written the code, by reading and then a test.

# 3522: A liar could earn a longer wait by being slow over a return's refill

**How it showed.** In a rush, one liar put a shop off. The shop paid something, and so had to refill when it came back. A second liar took 7.9 s over that refill and each query, and then said that it had no room.
The second liar cost 88 s, and the two 113 s, where the release before allowed 110. No release had this.

**Cause.** The fix of [3481](3481-a-liar-earned-a-longer-wait-by-being-slow.md) held that no liar can draw a refill out. But a device that a timer has brought back waits 8 s for one, and that earned the whole 48 s away.

**Fix.** A return's refill does not lengthen the time away. The same shop now settles in 81 s.

**Test.** `TestALiarThatIsSlowOverAReturnsRefillEarnsNoLongerWait`, in `client`.

**Cost.** In a true crowd, a return that refills is treated like one that only reads. That was not measured.
