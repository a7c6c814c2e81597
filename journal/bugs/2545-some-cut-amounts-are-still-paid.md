Status: fixed

Found by: a model that tested the fix of [2542](2542-a-looser-reader-let-wrong-files-through.md).

# 2545: Some cut amounts were still paid

**How it showed.** Under `account,amount,ref`, a file in which every wage was typed like `125,432` paid 125.00. `412,50 repairs` below `380.00,wages` paid 412.00. A heading such as `Amount (Lipas)` was read as the unit.

**Cause.** The reader guessed from a row's own digits and words which reading was likelier, and took any word that looked like a name for the unit.

**Fix.** A row with two readings is refused, unless the file shows that the next column holds such numbers. A unit must be on a closed list, whether it is in a heading, a column of currencies or a title like "Amounts in lipas". [Reading tables](../reading-tables.md) has the rule and its figures. A wrong row that fits a column of numbers is [2270](2270-a-cut-limit-in-a-short-row.md).

**Cost.** Right files of the same form are refused: [2543](2543-right-files-are-refused-as-doubtful.md).

**Tests.** `TestNoTypedFileIsReadOtherwiseThanItWasMeant` in `cmd/tallyline`; `TestNumbersSideBySideAreRefusedIfNothingShowsThatTheyAreTwo`, `TestAmountsAreReadOnlyAsWholeUnitsOfOneCurrency` and `TestAScaleIsSeenInATitleOrBesideTheAmount` in `app/table`.
