Status: open

Found by: a model that tested the fix of [2203](2203-a-staff-till-reads-incoming-wages.md).

# 2547: A till for staff can still learn the amount of a wage

**How it shows.** A member's wages go unpaid, and the stewards make them good. Her till for staff reads that line, with its amount.

**Cause.** The order names the payment by its number, and at most by a hash. The payment itself may never have been in a block, so the nodes cannot tell whether it answered a request.

| Way | Why not |
|---|---|
| Withhold every such line | It was tried. The bill of a receive-only shop then never became `confirmed`, though the shop had its money, so the customer could be asked to pay again. A story in `member/testdata/tills.txt` now holds that. |
| Show the line only to a till that shows the receipt | It is possible, and not built. A till would have to ask about its refused receipts at every sync, in a new query. Tills of both releases cannot, and would lose those sales from their takings. |
| Have the order say whether it was a sale | It is possible, and not built. The stewards type only a number and an amount, so it needs a new question, and the documented command would still have to guess. |

**What is fixed.** The till also read a refund of wages that were not confirmed yet. The line vanished once they were, and the till's cursor failed with `bad_cursor`.
The nodes showed any refund unless its payment was known to be no sale. They now show it only if it is known to be of a sale, so no line vanishes.
A seller with no signal often refunds a sale that is not confirmed, so such a refund has the reference "of a sale", which both statements show. One that lacks it [comes late](2620-a-staff-till-misses-an-early-refund.md).

**Tests.** `TestAStaffTillDoesNotReadWagesThatAreMadeGood` is expected to fail. `TestAStaffTillDoesNotReadTheRefundOfWagesThatAreUnconfirmed` and a story in `member/testdata/tills.txt` pass.
