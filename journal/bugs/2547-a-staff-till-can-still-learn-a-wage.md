Status: open

Found by: a model that tested the fix of [2203](2203-a-staff-till-reads-incoming-wages.md).

# 2547: A till for staff can still learn the amount of a wage

**How it shows.** A member refunds her wages before they are confirmed, and her till's statement shows that refund. Once they are confirmed, the line vanishes, and the till's cursor fails with `bad_cursor`. The till also reads the line by which the stewards make her wages good after a loss.

**Cause.** The nodes show a refund whose payment they do not have yet, since it may be of a sale. A line that makes a payment good does not say whether that answered a request.

**Fix.** None has been tried.

**Test.** `TestAStaffTillDoesNotReadTheRefundOfWagesThatAreUnconfirmed`, in `internal/ledger`, is expected to fail.
