Status: fixed

Found by: the tests of `internal/store`, on a busy machine.

# 130: A start on a full disk could panic

**How it showed.** The tests of `internal/store` once ended in a division by zero inside Pebble, on a busy machine, after bug 127's test was added.

**Cause.** Pebble may begin a compaction while it opens. If a later step of opening fails, it frees the file cache that the compaction is about to use.

**Fix.** No compaction gets its turn until Pebble is open.

**Test.** `TestTheIndexBeginsNoCompactionUntilItIsOpen`, in `internal/store`. Without the fix it panics as above.

**Cost.** The only scheduler that Pebble lets us wrap is one that it exports for tests, so check `heldScheduler` when upgrading Pebble.

**What failed on the way.** A first test only paused the opening, and passed without the fix: the compaction waits for a lock that the opening holds.

**Second reader.** With the turn not held, the test panics as above, and so did bug 127's. Nothing was found by reading.
