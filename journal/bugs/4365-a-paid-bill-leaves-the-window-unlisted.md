Status: open

Found by: reading, during the fixes for busy devices.

# 4365: A paid bill that leaves the window before a sync lists it is never listed

**How it showed.** A bill was paid, and no `sync` printed it before the device had dropped its payments. It never appeared in `bills_paid`, though `bills` had it as paid.

**Cause.** The list of bills that are paid and untold is worked out from the payments' rows, and the window drops those whether or not they have been told.

**What is left to try.** List an untold bill from its own sums, which the device keeps for good. Keeping its rows would let the table of a shop that only runs `serve` grow for ever. No fix has been tried yet.

**Test.** `TestAPaidBillIsListedThoughItsPaymentLeavesTheWindowFirst`, which is expected to fail.
