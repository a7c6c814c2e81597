Status: fixed

Found by: a model that read the device's folder, and then shown with the real programs.

# 289: A device does not notice a backup that is written over its own folder

**How it showed.** Copy a device's folder, pay, and run `cp -R backup/. phone`. The device paid again with a number that it had used, and was barred once the committee saw both payments.

**Cause.** A device knew a copy only by the time at which the file `stamp` was made. Writing into that file leaves the time as it is, and a tool that skips unchanged files does not touch it.

**Fix.** The folder has a *trace*: an empty file, `written-COUNT-STAMP`, which is renamed after the log's marker is durable, and names that marker. Copying over brings back the old log with its old trace, and leaves the later trace.
If the log's own trace is not the latest, the device stops as any copy does. A trace can lag but never lead, so it needs no sync. One that is missing or cannot be renamed stops nothing. The log's format is the same.

**What it cannot notice.** These remain ways into [423](423-a-copy-cheats-offline-payees.md):

- A restore that keeps `stamp` and leaves only one trace: a snapshot of the disk, or `rsync --delete`. Putting back the log alone was another, until [2660](2660-a-log-that-is-put-back-alone.md).
- A restore where the trace lagged, in the backup or in the folder, since a kill, a power cut or a failed rename. The next command that opens the device brings it up to date.
- Anything on a system other than Linux, as before.

**Tests.** `TestABackupThatIsWrittenOverItsOwnFolderIsNoticed`, `TestOnlyABackupMakesAFolderLookOverwritten`, `TestAnOverwrittenDeviceStaysStoppedThroughAPowerCutAtAnyWrite` and `TestADeviceWhoseTraceIsStuckOrDeletedGoesOnPaying`.

**Cost.** Each operation lists the folder, and each that writes renames a file. That was not timed. A device that is overwritten just before it joins an account may stop once it has joined.

**What failed on the way.** The count first began at 1. If a trace was lost and later came back, it looked later than the new one, which was a false alarm. The count is now at least the clock's time.
A false alarm would still follow if the trace were deleted, the clock were behind its count, and the deleted trace were then put back.
The time of the stamp's last change was not used: a change of owner or mode would stop an honest device for good.

**Tester.** On the real programs, no honest device was stopped by 600 commands from three processes at once (188 of them killed), 100 runs with an error or a kill aimed at a write, sync, rename or listing, a folder renamed under 240 commands, a disk with no room or no inodes, or a read-only one. The clock was not set: the trace's count was changed by hand to 1 and to nearly its largest value, which stopped nothing, and real power cuts were not tried. A backup put back with `cp -r`, `cp -a` or `tar` was stopped, and the folder's test fails with the fix taken out. The device then still paid after the log alone was put back, and it still does if a cleaner has deleted the empty trace just before the restore, which the page's list leaves out.
