Status: fixed

Found by: [the review of what businesses use](../review-of-business.md).

# 2021: A batch buys up to 20,000 members' names

[1563](1563-tiny-payments-bought-a-directory.md) and [1660](1660-a-member-without-signal-lost-payees-names.md) have how it showed, the cause, the fix and its cost. Nodes must sign the same names, so the fix holds only once the stewards have moved the ledger to version 3 of its rules.

**Test.** `TestTinyPaymentsBuyNoDirectory`.
