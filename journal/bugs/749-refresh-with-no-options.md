Status: fixed

Found by: the tester who attacked the fix of 742.

# 749: a Go client that gave `Refresh` no options never filled its history

**How it showed.** A phone paid a request and synced. The member's tablet synced twice, by `Refresh` with empty options, and paid it again: three times of three.

**Cause.** A `MaxNews` of 0 asked for no lines, so one more zero value turned a check off, as in [742](742-a-zero-config-turned-checks-off.md).

**Fix.** To `Refresh`, 0 means 200 lines. A caller who wants none says -1.

**Tests.** `TestARefreshWithNoOptionsTellsADeviceWhatAnotherHasPaid`. One test in `twice_test.go` that wants a sync with no news now says -1, and so does what it did.

**Cost.** Such a caller's sync reads the news.
