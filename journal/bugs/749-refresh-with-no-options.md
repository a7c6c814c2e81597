Status: fixed

Found by: the model that attacked the fix of 742.

# 749: a Go client that gave `Refresh` no options never filled its history

**How it showed.** A phone paid a request and synced. The member's tablet synced twice, by `Refresh` with empty options, and paid it again: three times of three.

**Cause.** A `MaxNews` of 0 asked for no lines, so one more zero value turned a check off, as in [742](742-a-zero-config-turned-checks-off.md).

**Fix.** To `Refresh`, 0 means 200 lines. A caller who wants none says -1.

**Tests.** `TestARefreshWithNoOptionsTellsADeviceWhatAnotherHasPaid`. One test in `twice_test.go` that wants a sync with no news now says -1, and so does what it did.

**Cost.** Such a caller's sync reads the news.

**Tester.** The example program with empty options, on real nodes, now says `already_paid` at the second device in two runs of two, and the test fails without the fix. The changed test is as strict: its -1 reaches `Reconnect` as the 0 that it gave before. By reading, every shipped caller gives a number of its own, and one other test, of a refused name card, now also reads the news, which does not weaken it.
