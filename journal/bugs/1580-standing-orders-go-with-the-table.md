Status: fixed

Found by: a model that reviewed the work, with the real programs.

# 1580: Standing orders vanish with `sales.db`

Add an order, delete the file, and sync. The rent was never paid again, and no notice said so.

**Cause.** Orders were rows of the table of sales, which a device may lose, since nearly all of it can be fetched again. No node knows of an order.

**Fix.** They are in the device's record, beside its key and log. An old table can no longer bring back a cancelled order either, so the review that orders needed after damage is gone.

**Test.** The transcript "An order outlives the table", and `TestAnOldTableBringsBackNoOrderAndPaysNoDayTwice`.
