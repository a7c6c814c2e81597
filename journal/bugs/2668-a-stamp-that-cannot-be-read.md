Status: fixed

Found by: a model that tested the fixes to the device's storage.

# 2668: A failure to read the stamp passed for an answer

**How it showed.** One call failed with EIO during `device move`. The move succeeded, and the device then stopped for good as a copy. Likewise, one failure to list the folder let a log that was put back pay again.

**Cause.** A failure gave the same stamp as a file system that keeps no times of birth, or a folder that was not overwritten.

**Fix.** After such a failure, a move fails and can be repeated. Any other turn writes nothing to the log, and the next reads the stamp again. That was not enough, and the fix of [2910](2910-an-unread-stamp-let-a-copy-work.md) has replaced it.

**Cost.** A device cannot pay while its folder cannot be listed.

**Tests.** `TestAStampThatCannotBeReadLetsNoCopyPayAndStopsNoOriginal` and `TestAMoveThatCannotReadItsNewStampFailsAndCanBeRepeated`, in `device/folder`.
