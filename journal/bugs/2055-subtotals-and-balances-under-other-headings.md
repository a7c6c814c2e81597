Status: fixed

Found by: a model that tried other systems' bug reports on this one.

# 2055: a subtotal became a member, and balances were left out

**How it showed.** `South Total` opened an account. With `debit` and `credit` columns, accounts opened at 0.00 and the mended file was refused. Of an opening and an ending balance, the first was taken.

**Cause.** A total was compared only with the sum of every row above it. A column counted as a balance only if its heading had that word, and none was looked at once one balance had been found.

**Fix.** A row is a total if its name plainly says so, or if its limit is the sum of a run of rows just above or below it and there is a second sign. That is a word for a total in any cell, or a name that the run has as its district. Where the file sets the run apart, it can also be a cell that it alone lacks, a balance that adds up too, or the end of the section. The refusal names all such rows together. The sum alone is not enough, since 500, 500 and 1,000 are likely limits, so a lone subtotal with no second sign still reads as a member.

A list with no balances, or only opening ones, is refused if a column that is left out speaks of debts, has amounts of both signs, or mirrors another as credits do debits. The last two hold in any language. Any table is refused where two columns could be the amount that is meant, and differ.

**Cost.** A member whose row looks like a total must be moved in the list, or opened alone. The reader keeps every row until it has judged the list.

**Tests.** `TestASubtotalOpensNoAccountWhereverItStands` and `TestBalancesUnderOtherHeadingsAreNotLeftOut` in `app/steward`, and `TestOfTwoColumnsThatCouldBeMeantNeitherIsGuessed` in `app/table`.
