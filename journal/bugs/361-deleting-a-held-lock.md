Status: fixed

Found by: a model, as second reader of the fix of 413.

# 361: Deleting the file `lock` lets two commands use one device

**How it showed.** With one handle holding a folder, `lock` was deleted, and a second handle got in at once. Two payments could then be signed with one number, which bars the device; the test stops at the lock.

**Cause.** The second command locked a new file. Until [413](413-deleting-the-lock-file.md) was fixed, the new file also stopped the device as a copy. A command that is paused is just when somebody deletes a lock.

**Fix.** The folder itself is locked too.

**Tests.** `TestDeletingTheLockFileLetsNoSecondCommandIn`.

**Cost.** One more lock for each operation. Between two machines that share a folder over a network, only the file's lock may count, as before. That was not tried.

**Second reader.** With the fix taken out, its test failed for the stated reason. By reading, nothing else locks a device's folder, so the new lock cannot deadlock.
