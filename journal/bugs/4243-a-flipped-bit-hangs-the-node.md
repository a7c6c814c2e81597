Status: fixed

Found by: a tester, at e5629717.

# 4243: One flipped bit in the index hung a node for minutes

**How it showed.** With 2 million payments among a few accounts, the first read that met the damage spun for about 100 s. The node meanwhile said that it was ready, answered no statement and ignored SIGTERM.

**Cause.** When a block fails its checksum, Pebble sums it again up to 327,680 times, to report which bit has flipped. One row of the index had reached 3.2 MB.

**Fix.** The index checks each block of over 8 KiB as it is read from the file, before Pebble sees it. That sums such a block twice. Splitting long rows would have changed the format, and left the indexes that exist as they were.

**What it rests on.** Pebble 2.1.7 reads a table one whole block at a time, but for its short footer. If a later version read ahead, the test below would fail on its undamaged row.

**Test.** `TestAFlippedBitInALongRowEndsTheIndexWithNoSearchForIt`, in `internal/store/history`.
