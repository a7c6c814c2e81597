Status: fixed

Found by: the review of 13a9591.

# 203: one member halts a node with a million runs of one spend

**How it showed.** A device synced a million spends one at a time, and its member asked about them all. Half an hour later the node stopped for three minutes.

**Cause.** The index's cache keeps each device's runs in one slice, and moved all the rest up for each that it forgot, on the goroutine that indexes blocks.

**Fix.** A device's runs are kept in one slice for each 1,500 entries of its log, which bounds the work of adding one as well.

**Test.** `TestLong_OneDevicesMillionRunsDoNotHoldUpBlocks`. The cache has since been [removed](../index-by-payee.md), and with it the step that aged its runs.

**Cost.** A second look in a map, for some runs.

**Second reader.** The test failed with the first fix taken out. That fix kept only 256 runs of a device, which let one query take a core for 16 s, and was replaced: see [241](241-a-run-decoded-for-each-spend.md).
Under the race detector the test had not finished loading its runs after ten minutes, so CI runs it without, at the same size and limit.
