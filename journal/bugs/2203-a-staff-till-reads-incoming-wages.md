Status: fixed

Found by: a model that tested the core.

# 2203: A till for staff reads the wages that its account is paid

A member had a stall with a receive-only till, and also a job. The till's statement listed her wages, with the payer, the amount and the note.

**Cause.** The nodes took every payment to the account for a sale, unless it was a refund. Nothing in an entry tells wages from a payment that a customer typed at the stall.

**Fix.** A sale is now a payment that answers a request, whose reference names a till. The nodes list no other payment to a till for staff, and no refund of one. The till can still settle any receipt that it is shown, and it drops the other lines that it had fetched.
No block changes. But nodes of two releases must sign the same answers, so this begins with version 3 of the rules.

| Option | Why not |
|---|---|
| Have batches and standing orders mark their entries as private | Wages that are typed, that an older program pays, or that were paid already would still show. |
| List only what answers the requests of tills for staff | Staff could not check a payment of a code that the owner had printed. |
| List every refund | Wages that were paid twice and refunded would show their amount. |

**Cost.** A till for staff no longer lists a typed sale whose receipt it has not seen, and hears of no refund of a typed sale.
Its statement cannot show that a typed receipt is old or refunded, so it doubts any whose grant is older than its own last sync, unless it is dated within ten minutes and the account has no device that could refund it. At first it went only by the receipt's date, and a model that tested the fix had a refunded one called good. That matters only if it is the account's oldest device, since [the others](2624-a-staff-till-fails-a-new-typed-receipt.md) doubt every typed receipt.
A till of an earlier release lacks that doubt, so the nodes [have it doubt every typed receipt](2453-an-old-staff-till-trusts-a-typed-receipt.md). A cursor that it was given under version 2 may be refused, or under release 2.0.0 [skip a sale](2622-an-old-staff-tills-cursor-skips-a-sale.md).
A node looks up one spend for each refund on a page.

**Tests.** `TestAStaffTillDoesNotReadWagesThatItsAccountIsPaid`, `TestAStaffTillHearsOfAPaymentThatNobodyAskedForOnlyByItsReceipt`, `TestAStaffTillsStatementHasEverySaleAndRefundInFullPages`, `TestATillForStaffSeesSalesAndRefundsButNoWages`, and two stories in `member/testdata/tills.txt`.
