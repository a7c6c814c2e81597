Status: open

Found by: the tester who attacked the fix of 995, at 91000a07.

# 866: Two tabs can each call one sale good, if one is checking a code at that instant

This is what is left of [995](995-two-tabs-call-one-sale-good.md), whose fix was the attempt.

**How it shows.** One tab shows a request, and another scans its receipt. Just as the first learns that the sale is confirmed, it is given some code. It then shows "This payment is good", with no warning. It showed in 6 of 6 runs that pressed within 5 ms, and not at 15 ms.

**Cause.** The warning is left out while the tab is checking any code, since that may be this very receipt, whose only verdict this would be.

**What could close it.** Leaving it out only if this tab's own check took that payment as new. There was no time left to have that attacked, so it was not built.

**Test.** `TestLong_ASaleThatAnotherTabHasCalledGoodIsCountedOnceThoughThisOneIsScanning` in `web`, expected to fail.
