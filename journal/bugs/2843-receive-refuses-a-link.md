Status: fixed

Found by: a model that tested the product, as a lead that another model then reproduced.

# 2843: `receive --request` refuses a bill's link

**How it showed.** A seller gave it the link that `request --link` had printed. The command failed, and did not keep the receipt.

**Cause.** It parsed the request itself, and knew only the `payto://` line.

**Fix.** It reads the request as `pay` does, so it takes the line, the link or a picture.

**Cost.** None.

**Tests.** `TestAReceiptIsHeldAgainstABillsLinkOrItsPicture`.
