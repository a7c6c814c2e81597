Status: fixed

Found by: a model that tried other systems' bug reports on this one.

# 2052: a heading's unit was ignored

**How it showed.** `41250` under `Amount (cents)` paid 41,250.00, and `Balance (Dr)` was read as a plain balance.

**Cause.** The reader dropped whatever a heading had in brackets.

**Fix.** The heading of an amount may have only what is understood there: a currency, a date, or a plain word such as `units`. Two currencies in one file are refused, and so is a scale that is given in the title or in a column of its own. Nothing is converted, since a guess at the scale would move money. The ledger does not know what its unit is called, so any one currency passes.

**Cost.** A harmless remark in those brackets had to be removed, until [2513](2513-right-files-were-still-refused.md) turned the rule round. The codes of currencies are a list of our own, since the one in x/text added 300 kB to the wallet's program.

**Tests.** `TestAmountsAreReadOnlyAsWholeUnitsOfOneCurrency` in `app/table`.
