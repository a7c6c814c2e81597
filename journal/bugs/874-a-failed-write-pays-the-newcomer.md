Status: fixed

Found by: the model that attacked the fix of 897, at 595eb454.

# 874: One failed write let a dropped till hand its sales to the newcomer

**How it showed.** As in [895](895-retiring-first-pays-the-newcomer.md), in 4 of 12 runs, when the write that marks the till as dropped failed and later ones worked.

**Cause.** The fix of [897](897-retiring-before-any-sync.md) passed over every error of its report but `unavailable`.

**Fix.** It goes on only after a verdict that the device has saved.

**Tests.** `TestNoFailedWriteLetsALostTillHandItsSalesToTheNewcomer`.

**Cost.** After a loss, a device whose report is put off settles only later.

**Tester.** On the real programs the newcomer got nothing in 12 of 12 runs of the first case, though the failed write was reported in only 2 of them; the test, which fails each write in turn, fails with the fix taken out. After a loss, a till's first sync still settled its receipt when it was plain, paused, moved, barred, ahead of the ledger, or both ahead and reported lost (once each). Nothing on this page was found untrue.
