Status: fixed

Found by: the model that attacked the fixes of 735, 755 and 806.

# 833: a sync with no signal erased another device's history, and a request was paid again

**How it showed.** As in [806](806-a-disowned-history-let-a-request-be-paid-again.md), a new till was moved beside its predecessor's `history`. After one sync that failed, it paid a request that the history had shown as paid: two runs of two.

**Cause.** The fix of [747](747-a-till-acted-on-a-copy-of-its-turn.md) emptied another's statement before the sync had reached any node.

**Fix.** It is emptied only once a sync has read the news that takes its place.

**Tests.** `TestADeviceBesideAnothersHistoryStillKnowsWhatTheAccountHasPaid` now has such a sync.

**Cost.** Until then, beside another account's history, a device refuses a request that that account has paid.

**Tester.** The finder's script was run again on seven real nodes. A till beside its predecessor's history refused the request with `already_paid` after a sync that failed, one that worked, and none, and the shop was paid once. With the fix taken out, the test fails because the request is paid again. A loss of signal between the first news and the older pages of a long history was not tried.
