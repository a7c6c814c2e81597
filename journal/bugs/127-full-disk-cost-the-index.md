Status: fixed

Found by: the review of 13a9591.

# 127: A start on a full disk deleted a sound index

**How it showed.** The disk ran out while Pebble wrote its manifest. The node took the index for damaged and deleted it, and so replayed from block 1.

**Cause.** Pebble reports that failure as text, so the error lost its errno.

**Fix.** The cause is taken from the report's arguments.

**Test.** `TestAStartOnAFullDiskKeepsTheIndexAndTheCheckpoints`, in `internal/store`, fills the disk at each write of a start.

**Cost.** None.

**Second reader.** With the fix taken out, the test fails at the manifest. Nothing was found by reading.
