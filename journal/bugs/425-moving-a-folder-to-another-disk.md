Status: fixed

Found by: the review of 13a9591, as a part of 413.

# 425: Moving a device's folder to another disk stops the device

**How it shows.** `mv` across file systems, and then any command: `restored_copy`. Nothing is lost. The device still hands over its log and settles its receipts, and `device retire` gives its grant back.

**Cause.** Such a move is a copy, followed by deleting the original. The new folder is the same, byte for byte and date for date, whether or not the deletion happened.

**Why no rule can tell.** No rule that reads the folder can tell the two apart. Nor can the committee, since the original may hold payments that it has not yet synced. Letting both go on would fork an honest member's log, which is worse.
Only a new command that does the moving itself could mend it.

**Tests.** `TestAFolderThatIsMovedToAnotherDiskGoesOnPaying`.

**Cost.** The member retires the device and adds a new one.

**Second reader.** The argument holds. Looking for the original at its old path would not do either: an old backup that is restored after the original was lost looks the same, and would fork the log.

**Fix.** `tallyline device move` writes the new folder with its own stamp but with no usable log, takes the log away from the old folder, and only then names the new one. A plain `mv` across disks still makes a copy, for the reason above.
