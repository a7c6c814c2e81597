Status: fixed

Found by: CI.

# 242: Stalled uploads get a slow sync closed

**How it showed.** `TestLong_StalledUploadsKeepNoSyncOut` failed once in CI: the honest sync at the attacker's address was kept out.

**Cause.** The fix of 201 counts TLS's buffers, so a sync counted as large after its first 16 KB. When a caller from a quiet network needed memory, that sync could be closed before uploads that had borrowed memory, since it had paid least far ahead.
We found this by reading, and the test below shows it. The failed run kept nothing that proves it to be that run's cause.

**Fix.** A connection that is still sending, and is large only by its buffers, goes after all that have borrowed, as it did before 201.

**Test.** `TestASlowSyncIsNotClosedForMemoryBeforeAnUploadThatHasBorrowedIt`, which fails without the fix.

**Cost.** It let one address have others' large requests closed, until the fix of [244](244-one-address-closes-large-requests.md).

**Second reader.** The test failed with the fix taken out. Driving the door on virtual time found that, and that a sync was still closed once past 64 KiB ([243](243-a-long-sync-closed-before-a-flood.md)).
