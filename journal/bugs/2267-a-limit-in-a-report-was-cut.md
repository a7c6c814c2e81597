Status: fixed

Found by: a model that reviewed the fixes to the reading of files.

# 2267: `1,250.00` in an edited report set a limit of 1.00

**How it showed.** A steward's report was edited into a file of limits. A row had an unquoted `1,250.00` and lacked its empty last cell.

**Cause.** Any number was believed in a report's own column, such as `credit_left`, which follows the limit.

**Fix.** A limit of one digit before three more is now refused there, as it was before a column of old numbers. [2270](2270-a-cut-limit-in-a-short-row.md) has what is left.

**Cost.** A limit below ten must be written with its decimals there.

**Tests.** `TestAnAmountThatACommaMayHaveCutIsRefusedButNumbersSideBySideAreNot` in `app/steward`.
