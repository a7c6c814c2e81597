Status: fixed

Found by: a tester, at e5629717.

# 4167: A payment named `receipt 2` stopped being that payment

**How it showed.** After two more payments, the same command failed with `name_used`, and told the member to choose a new name, which would pay twice.

**Cause.** The device kept its last five receipts under the names `receipt 0` to `receipt 4`, among the member's own.

**Fix.** Those names now start with a byte that no member can type. A receipt that an earlier release left under one of them is passed over, unless the member has used that name. In that case the first answer may be gone, and the refusal says to look in the statement before paying again.

**Test.** `TestTheReceiptsThatADeviceKeepsTakeNoneOfItsMembersNames`, in `member`.
