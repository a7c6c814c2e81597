Status: fixed

Found by: a tester, at e5629717.

# 4310: A damaged request was paid beside its bill

**How it showed.** A request that was cut to 160 letters, or a link with a zero-width space in its reference, paid 12.50. The bill stayed open, and the same device then paid it again.

**Cause.** Every option of a request may be left out, and any text is a reference. So a damaged request passed for another one. Only links were guarded, and only at their ends (2436).

**Fix.** A request starts with [a check](../a-check-on-requests.md) of what decides its payment. One with no check is refused if it ends in a broken name card, or has a space or an invisible character outside its note.

**Test.** `TestADamagedRequestIsRefusedOrPaysItsOwnBill` and `TestARequestWithNoCheckIsReadUnlessItsShapeShowsDamage`, in `member`.

**Cost.** A request is 13 bytes longer. A program that changes a request's amount, reference, date or terms must drop or remake the check. Earlier releases skip the check, and their own requests have none, so a cut outside the name card of one still goes unnoticed.
