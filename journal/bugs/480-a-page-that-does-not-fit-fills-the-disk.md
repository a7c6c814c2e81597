Status: fixed

Found by: a model, as second reader of the fix of 476.

# 480: A page that did not fit took the last of the disk

**How it showed.** On a simulated disk with 100 KB free, a write of 256 KiB failed, and then so did one of six bytes. So a till that tried to move hand-ins to its shelf, as it has since [476](476-a-dropped-hand-in-after-a-loss.md), could save no more sales, though it had had room for them.

**Cause.** The half-written file was left where it was.

**Fix.** It is cut to nothing when its write fails. That also covers the device's own log and its history.

**Test.** `TestAWriteThatDoesNotFitLeavesTheDiskAsMuchRoomAsBefore`, seen to fail first. No real disk was filled.

**Cost.** None.

**Second reader.** With the fix taken out, its test fails. The rest was only read.
