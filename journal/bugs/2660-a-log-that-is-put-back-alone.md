Status: fixed

Found by: a model that tested the table of sales.

# 2660: A log that was put back alone went on paying

**How it showed.** A device paid, and then only its log was put back from a backup. `notices` had no bad news, and the next payment took a number that was used. The device was barred at its next sync. A wallet did the same.

**Cause.** [A folder's trace](289-a-backup-written-over-its-own-folder.md) showed a restore only if the backup brought its own trace with it. A browser had no trace.

**Fix.** In a folder, each write now raises the stamp of the log's marker by a little, where it drew a new one. A log whose stamp is a little behind the trace's has been put back.
In a browser, each write to the log also notes its count in the store of pages, in the same transaction. Either way the device stops with `restored_copy`, and keeps its table.

We did not have the table note the log's last entry. Paying does not write to the table, so that would miss the plainest case.
A restore that also removes or puts back the trace is a copy of the device, which is [423](423-a-copy-cheats-offline-payees.md). So is any restore of a folder on a system other than Linux.

**Cost.** A browser writes one more small value with each record. A log that is put back stops its device even if it lacks no payment. A marker that is rebuilt after a power cut stops an honest device once in 2^32 times.

**Tests.** `TestADeviceWhoseLogAloneIsPutBackStaysStoppedThroughAPowerCutAtAnyWrite` and `TestALogThatIsPutBackStillShowsAfterTurnsThatWriteNothing`, in `device/folder`; `TestLong_RandomDamageToTheLogIsNoticedAndGivesNoNumberTwice`, in `member`; `TestLong_AWalletWhoseLogIsPutBackOrGoneSaysSoAndPaysNoMore`, in `web`.
