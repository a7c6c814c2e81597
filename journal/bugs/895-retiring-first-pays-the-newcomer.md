Status: fixed

Found by: the model that attacked the fixes of 855, 872 and 892, at 10c839dc.

# 895: A lost till that was retired before any sync handed its sales to the newcomer

**How it showed.** Zed had Ana's number after a loss, and had added her till's key. Her first command was `device retire`. It paid her 7.00 to Zed, and exited 0.

**Cause.** Retiring settles before it syncs, and settling checked whose the account was only if the device knew that it was dropped. The test of 816 left out the balance in just that case.

**Fix.** Settling checks that after any loss since the device's grant.

**Tests.** `TestANewcomerWhoGetsALostAccountsNumberCannotTakeOverItsTill`, which now checks the balance in every case.

**Cost.** That was at first a read. It kept a device that had never synced from settling, which failed `TestLong_TheFirstDeviceToReturnStopsARolledBackCommittee`. Since [897](897-retiring-before-any-sync.md) it is a report.

**Tester.** Its finder ran the script again on seven real nodes at 9fb203f7: nothing was handed in, and the retire was refused with `receipts_waiting`. A sound till that was retired straight after a loss still handed in its sale. If the newcomer also reports the key lost, the sale still goes to him ([897](897-retiring-before-any-sync.md)). With the fix taken out, its test fails as stated.
A second tester ran the script at 37352486 and fdb389d5, and nothing went to the newcomer; with the fix taken out, its test failed for the stated reason. Retiring straight after a loss showed 904 and 905, which this fix did not cause. The page's Fix and Cost describe a read, which the fix of 897 has replaced with a report, and that caused 906.
