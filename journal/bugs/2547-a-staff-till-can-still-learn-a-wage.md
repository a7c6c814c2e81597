Status: fixed

Found by: a model that tested the fix of [2203](2203-a-staff-till-reads-incoming-wages.md).

# 2547: A till for staff could still learn the amount of a wage

**How it showed.** A member's wages went unpaid, and the stewards made them good. Her till for staff read that line, with its amount.

**Cause.** The payment itself may never have been in a block, so the nodes could not tell whether it answered a request.

**What failed.** Withholding every such line left the bill of a receive-only shop unconfirmed, though the shop had its money.

**Fix.** Under version 3, the device that has the receipt says in the receipt number whether staff may know of the payment, and the nodes go by that. They may if it answers a request, or if that device is itself a till for staff.
The ledger refuses an order that does not say so while the payee has such a till. So a line that does not say is withheld from every till that was added under version 3. An older till still reads those from before that version, as it could then, since its bills may rest on them.

**Cost.** For a payee with a till for staff, the stewards need the whole receipt number, from a device that is up to date. That number has 13 bytes of the hash in place of 16.
If both the owner's device and the till keep a typed receipt, and the number is read off the owner's, the till does not hear that it was made good.

**A refund of wages.** The till also read a refund of wages that were not confirmed yet. The line vanished once they were, and the till's cursor failed with `bad_cursor`.
The nodes showed any refund unless its payment was known to be no sale. They now show it only if it is known to be of a sale, so no line vanishes.
A seller with no signal often refunds a sale that is not confirmed, so such a refund has the reference "of a sale", which both statements show. One that lacks it [comes late](2620-a-staff-till-misses-an-early-refund.md).

**Tests.** `TestAStaffTillDoesNotReadWagesThatAreMadeGood`, `TestATillThatIsAddedLaterDoesNotReadWagesThatWereMadeGood`, `TestAClaimMustSayWhetherATillForStaffMayReadIt`, `TestATillForStaffHearsThatATypedReceiptWhichItKeepsIsMadeGood`, `TestAStaffTillDoesNotReadTheRefundOfWagesThatAreUnconfirmed`, and a story in `member/testdata/tills.txt`.

**A till that shut itself out.** A model that tested this fix found that a till for staff printed a number that was not for staff until its first sync under version 3. It now goes by the account as it last read it. `TestATillForStaffThatHasOnlyHeardOfVersionThreeDoesNotShutItselfOut` shows that.
