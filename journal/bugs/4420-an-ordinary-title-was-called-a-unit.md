Status: fixed

Found by: a tester, at 0442c302. It came from this round's fix of [bug 4248](4248-amounts-in-cents.md).

# 4420: An ordinary title is refused as another unit, whatever the total

**How it showed.** "Page 1 of 100", "Prepared by Penny", "Figures in brackets are debts" and "(c) 2027" each made a file unreadable until the words were removed. "Balances cents January 2027" was read with its total.

**Cause.** Patterns that were written as doubts, and so were wide, had become refusals.

**Fix.** Only what surely names a unit is refused. The wide patterns are doubts again, which the total settles. A date ends a phrase, so it does not hide a word of scale.

**Tests.** `TestATitleThatOnlyMightNameAUnitIsPassedOverWithTheRightTotal`, and more titles in `TestNoTotalVouchesForAnotherUnit`.

**Cost.** An unknown unit of several words, as in "Amounts in Croatian lipas", needs only the total. The lists of words are closed, so "Balances in minutes" and "1 tally = 100 units" raise no doubt, as in every release.
