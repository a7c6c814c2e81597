Status: fixed

Found by: a model that tested the table of sales.

# 2661: A passing read error left a whole copy of the table, or condemned the device

**How it showed.** Each time that `sales.db` or `sales.twin` could not be opened or read, the folder gained a `.damaged-` file as large as the table. Such an error during a rebuild gave `corrupt_log`, with the advice to add a new device, although the next command mended the table.

**Cause.** A copy that could not be read was set aside, as another device's is. The rebuild reported the damage that it had set out to mend, and not what had stopped it.

**Fix.** A transaction that only reads leaves such a copy alone. One that writes, or `notices`, checks every page of the other copy, which is no older than the log demands, and then replaces the unreadable one. The rebuild gives the read's own error, and says to try again.

**Cost.** A copy that stays unreadable is replaced at the next change, and not at the next read.

**Tests.** `TestAPassingErrorLeavesNoFurtherFileAndOnlyAChangeReplacesTheCopy`, in `device/folder`, and `TestAReadErrorAtAnyStepOfARebuildCondemnsNoDevice`, in `member`.
