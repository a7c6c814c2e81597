Status: fixed

Found by: a model that tested the clients.

# 2910: A stamp that could not be read let a copied folder work

**How it showed.** While `getdents64` or `statx` failed with EIO, `device move` made a copied folder into an original. That signed an entry's number a second time, so its payee was not paid and the device was barred. The copy also called a receipt good that its original had taken. Release 2.0.0 does both.

**Cause.** The operation ran as if the folder were no copy. The fix of bug 2668 only refused writes to that folder's log, which neither a move nor a receipt needs.

**Fix.** Reading the stamp returns an error, and the operation fails before it begins. The next one reads the stamp again. The guards on single writes are gone. A file system, kernel or platform that has no stamp works as before.

**Cost.** While the stamp cannot be read, the device cannot even show its status. In Go, a folder's `Stamp` has a second result.

**Tests.** `TestACopyWhoseStampCannotBeReadIsNotMadeAnOriginalByAMove`, `TestAnOpenDeviceDoesNothingUntilItsStampCanBeReadAgain` and `TestADeviceIsNeitherMadeNorEnrolledWithAStampThatCannotBeRead`, in `device/folder`.
