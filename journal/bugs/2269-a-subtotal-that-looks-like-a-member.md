Status: fixed

Found by: the model that fixed the reading of files.

# 2269: a subtotal that looks just like a member opens an account

**How it shows.** After limits of 100, 200, 500 and 700, the row `Riverside,1200` opens an account. So does `South` with a wrong sum, and `Total Riverside` with a wrong sum that is also the limit of two members. After one such row with a wrong sum, later ones with right sums can pass too, if they are round or add up equal limits.

**Cause.** The file is the same, byte for byte, as a right one with a member called Riverside. Two authors write this:

    name,limit
    Elm,100
    Oak,200
    Ash,500
    Yew,700
    Riverside,1200

One has five members, of which the farm Riverside has the highest limit. The other has four, and has added up the two who live at Riverside. No reader can treat the two differently.

**What was tried.** [2055](2055-subtotals-and-balances-under-other-headings.md), [2266](2266-a-footer-became-a-member.md) and [2514](2514-totals-were-judged-by-their-size.md) refuse such a row when it has a second sign. Refusing by the sum alone would refuse every list with limits of 500, 500 and 1,000 in a row, which earlier versions read rightly.

One stale subtotal used to hide all the others. They are now refused together, if most of the rows that are far above their neighbours are just their sum. A first try counted every such sum, and refused 46 more of 6,000 right lists with a few tiers of limits. Without round sums and sums of equal limits, it refuses one more in 6,000.

**Fix.** An import needs the number of its members, and the guesses at totals are deleted. [Reading tables](../reading-tables.md#asking-for-a-figure) has the decision.

**Test.** `TestASubtotalOpensNoAccountWhateverItIsCalledAndWhereverItStands`, in `app/steward`.
