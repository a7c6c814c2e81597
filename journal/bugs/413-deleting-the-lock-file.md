Status: fixed

Found by: the review of 13a9591.

# 413: Deleting the file `lock` stops an honest device

**How it showed.** After `rm phone/lock`, the device called itself a restored copy, for good. Moving the folder to another disk does the same; that is [425](425-moving-a-folder-to-another-disk.md).

**Cause.** A device knows a copy by the time at which one of its files was made. That file was the empty lock, which is the first thing that a person or a cleaner removes after a crash.

**Fix.** The stamp has a file of its own, `stamp`, whose text says what it is for. The lock can go at any time.

**Tests.** `TestDeletingTheLockFileDoesNotStopADevice`. The tests and the check of commands that make an undetectable image now link `stamp` where they linked `lock`.

**Cost.** One more file, and two more fsyncs when a device is made. A folder from an earlier build is taken for a copy.

**Second reader.** With the stamp back in the lock file, its test failed as stated. The fix let a second command in if the lock was deleted while held: [361](361-deleting-a-held-lock.md). The tests that link `stamp` are as strict as before.
