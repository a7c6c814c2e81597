Status: fixed

Found by: the tester who attacked the fixes of 855, 872 and 892, at 10c839dc.

# 895: A lost till that was retired before any sync handed its sales to the newcomer

**How it showed.** Zed had Ana's number after a loss, and had added her till's key. Her first command was `device retire`. It paid her 7.00 to Zed, and exited 0.

**Cause.** Retiring settles before it syncs, and settling checked whose the account was only if the device knew that it was dropped. The test of 816 left out the balance in just that case.

**Fix.** Settling checks that after any loss since the device's grant.

**Tests.** `TestANewcomerWhoGetsALostAccountsNumberCannotTakeOverItsTill`, which now checks the balance in every case.

**Cost.** That was at first a read. It kept a device that had never synced from settling, which failed `TestLong_TheFirstDeviceToReturnStopsARolledBackCommittee`. Since [897](897-retiring-before-any-sync.md) it is a report.
