Status: fixed

Found by: [the second review of what businesses use](../review-of-business.md#the-second-review).

# 1660: a member who had been without signal lost the payees' names

**How it showed.** A member made 24 payments of about 2.00 to four stalls, and synced. The phone learnt none of the four names. A new device learnt none at all, even for an earlier payment. The fix of [1563](1563-tiny-payments-bought-a-directory.md) took any 21 payments below 10.00 for an attempt to list the members.

**Fix.** Only payments below 1.00 count, each payee counts once in a sync, and payments from before the first excess keep their names. [Names](../names.md#names-that-payments-tell) says what that costs.

**Test.** `TestAMemberWhoWasLongWithoutSignalIsToldEveryPayeesName` and `TestTooManyTinyPaymentsTakeNoNameFromThoseBefore` in `internal/ledger`.
