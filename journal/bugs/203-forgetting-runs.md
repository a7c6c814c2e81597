Status: fixed
# 203: one member halts a node with a million runs of one spend

**How it showed.** A device synced a million spends one at a time, and its member asked about them all. Half an hour later the node stopped for three minutes.

**Cause.** The index's cache keeps each device's runs in one slice, and moved all the rest up for each that it forgot, on the goroutine that indexes blocks.

**Fix.** The cache keeps at most 256 runs of one device, which bounds the work of adding one as well. Further runs are read from the database.

**Test.** `TestLong_ForgettingOneDevicesRunsDoesNotHoldUpBlocks`.

**Cost.** Payees of a device with more than 256 runs asked about in half an hour wait for the database, and their allowance pays for it. Not measured.
