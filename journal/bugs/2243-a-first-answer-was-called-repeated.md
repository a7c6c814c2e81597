Status: fixed

Found by: a model that tested the clients with failing disks.

# 2243: after a disk error, the first answer for a receipt or a bill was `repeated`

**Cause.** When the table's commit failed so late that it had taken effect, `Together` ran its work again, and that found its own rows.

**Fix.** Such a turn fails with `maybe_saved`, as it already did for the log. A payment whose record was saved before the table failed cleanly is still answered as `repeated`. It is made once.

**Test.** `TestATurnWhoseTableMayHaveBeenSavedCallsNoNewReceiptARepeat`, in `device`.

**Cost.** The other calls of that turn fail too, and must be sent again.
