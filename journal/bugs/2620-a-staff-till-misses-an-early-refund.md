Status: fixed

Found by: the model that fixed a part of [2547](2547-a-staff-till-can-still-learn-a-wage.md). It is a cost of that fix.

# 2620: A till for staff can miss a refund that is confirmed before its sale

**How it shows.** The owner's device runs release 1.0.0 or 2.0.0. It refunds a sale of its own, and the refund is confirmed before the sale is. A till for staff reads a later sale between the two.
The refund then appears in a part of the statement that the till has passed. So its history and its takings lack the refund, and a cursor skips it or fails with `bad_cursor`. A statement that is read afresh has it.
The same can happen with any build if an accepted loss takes both payments, and the refund is confirmed again first.

The till calls no receipt good because of this, since the sale belongs to the owner's device.

**Cause.** Such a refund does not say that it is of a sale. Until its payment is confirmed, the nodes hold just what they would hold if it were a refund of wages.

| Way | Why not |
|---|---|
| Show it meanwhile | That was 2547. A wage that staff have read cannot be taken back, and a statement can be read again. |
| List it beside its sale | The nodes would need a new index, from each payment to its refunds. |
| End the till's statement there until the sale is confirmed | One payer who stays away would hold up all the shop's bills. |

**Fix.** Every refund of a request's payment is marked, whether or not that payment is confirmed. From version 4, the nodes also take the mark of a discount for that of a sale.

**What is left.** Releases 1.0.0 and 2.0.0 mark nothing, so the changelog says to upgrade them. Under version 3, a discount that is confirmed before its sale can be missed, since a refund has only one reference.

**Test.** `TestAStaffTillHearsOfARefundThatIsConfirmedBeforeItsSale`.
