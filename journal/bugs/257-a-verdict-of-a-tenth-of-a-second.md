Status: open

Found by: the tester who attacked the fixes of 277 and 993, at ad587433.

# 257: A verdict that was on the screen for a tenth of a second counts as told

This is what is left of [277](277-a-killed-till-calls-a-new-receipt-old.md). No money is lost.

**How it shows.** The browser is killed just after a receipt's verdict is drawn, too soon for anyone to read it. Scanned again, that honest receipt gets "Not a new payment", above its row in the history. It showed in 4 of 4 runs that aimed at that moment.

**Why it is open.** The page notes a verdict as told one frame after drawing it. It cannot know when the seller has read it, so any moment that it picks leaves this on one side, and a replay that is only warned of on the other. The fix of 277 was the attempt.
A wait of a second or two would make it rarer. That was found too late to try against the tests of replays.

**Test.** `TestLong_AVerdictCountsAsToldOnlyOnceItCouldBeRead` in `web`, expected to fail.
