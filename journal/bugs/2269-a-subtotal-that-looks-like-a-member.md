Status: open

Found by: the model that fixed the reading of files.

# 2269: a subtotal that looks just like a member opens an account

**How it shows.** After limits of 100, 200, 500 and 700, the row `Riverside,1200` opens an account. So does `South` with a wrong sum, and `Total Riverside` with a wrong sum that is also the limit of two members. After one such row with a wrong sum, later ones with right sums can pass too.

**Cause.** The file is the same, byte for byte, as a right one with a member called Riverside. No reader can treat the two differently.

**What was tried.** [2055](2055-subtotals-and-balances-under-other-headings.md), [2266](2266-a-footer-became-a-member.md) and [2514](2514-totals-were-judged-by-their-size.md) refuse such a row when it has a second sign. Refusing by the sum alone would refuse every list with limits of 500, 500 and 1,000 in a row, which earlier versions read rightly. `TestASubtotalOpensNoAccountWhereverItStands` holds that the same list with `Mill,1200` is read.

**Tests.** `TestALoneSubtotalThatOnlyItsSumMarksOpensNoAccount` in `internal/app/steward` is marked as expected to fail.
