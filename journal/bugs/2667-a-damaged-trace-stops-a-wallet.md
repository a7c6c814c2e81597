Status: fixed

Found by: a model that tested the fixes to the device's storage.

# 2667: One changed bit stopped an honest wallet as a copy

**How it showed.** One bit changed in Firefox's file, in [the log's trace](2660-a-log-that-is-put-back-alone.md). The wallet stopped with `restored_copy`. The fix of 2660 caused this.

**Cause.** The trace was a bare number, and the test of random damage passed over it.

**Fix.** The trace has its number and the negative of it, and counts only if they agree.

**Cost.** None.

**Tests.** `TestLong_RandomDamageToEachBrowsersStoreOfPagesLosesNothing`, in `web`.
