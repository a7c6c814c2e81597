Status: fixed

Found by: soak 9610013, at 03e5b377.

# 1862: a device took two long rests with no call between

**How it showed.** The soak broke `eventually_confirmed`. Its backlog had cleared by about 90 s, and a sync then took a few tenths of a second. But three devices stayed away until 118 to 130 s, and one past the deadline.

**Cause.** A device that has been turned away rests for up to 80 s. If a call that was still open failed meanwhile, it rested again on waking, without calling anybody.
We saw this in a second run of the seed with a client that logged its rests; the first run has no such log. On that starved machine, refused connections took long enough to count as being turned away.
Our first guess was that calls had timed out. That was a fault too, which e03a5277 mends, but the log did not show it.

**Fix.** A device always calls after a long rest (b5acfaa2).

**Test.** `TestCopiesThatFailDuringARestDoNotEarnASecondOne` in `client`.

**Cost.** A full node may get one more call from such a device.

**Second reader.** The model that found it read the fix, and found nothing.
