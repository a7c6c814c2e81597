Status: fixed

Found by: a model that tested the clients.

# 2657: A lost device still makes a bill's link

**How it showed.** `request --link` with no `--id` succeeded on a device that knew that it was lost, and no device listed that bill.

**Cause.** The command fell back to a plain request after any failure, so that a full disk stops no sale.

**Fix.** It does not fall back with `--link` or `--picture`.

**Cost.** Those two fail on a full disk.

**Test.** `TestALostDeviceMakesNoLinkOrPicture`.
