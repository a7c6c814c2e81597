Status: open

Found by: a reader of the device's folder, and then shown with the real programs.

# 289: A device does not notice a backup that is written over its own folder

**How it shows.** Copy a device's folder, pay, and run `cp -R backup/. phone`. The device pays again with a number that it has used, and is barred once the committee sees both payments. This is one way into [423](423-a-copy-cheats-offline-payees.md).
A backup that is restored into a new or emptied folder is noticed.

**Cause.** A device knows a copy by the time at which the file `stamp` was made. Writing into that file leaves the time as it is, and a tool that skips unchanged files does not touch it.

**Why it is open.** No fix was built; these were weighed.

| Idea | Why not |
|---|---|
| Use the time of the stamp's last change | A change of owner or mode would stop an honest device for good, and a skipped stamp still shows nothing. |
| Keep a count of writes in a file's name, which copying over does not remove | It could work. But every payment would need a rename and a second sync, in an order that a power cut cannot turn into a false alarm. It would not notice a snapshot of the disk. |

**Test.** `TestABackupThatIsWrittenOverItsOwnFolderIsNoticed`, which is expected to fail.
