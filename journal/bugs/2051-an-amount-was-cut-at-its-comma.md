Status: fixed

Found by: the review of what businesses use, and again by a model that tried other systems' bug reports on this one.

# 2051: `1,250.00` was paid as 1.00

**How it showed.** Under `account,amount,` the end of an unquoted `1,250.00` fell into the nameless column.

**Cause.** Only a row that was wider than its headings was checked.

**Fix.** [1562](1562-a-comma-cut-an-amount-in-two.md) fixed that case. Its check now also knows an amount with a currency on either side, one with points between its thousands, and a limit like `1,250` before a column of old numbers. A row that leaves out a later cell and has `12,50` before a column of old numbers still reads as a limit of 12 and the number 50, since nothing tells it from a right row.

**Cost.** A limit of one digit before an old number of three must be written with its decimals.

**Tests.** `TestADoubtfulFileIsRefusedWithItsLineAndCause` and `TestAmountsAreReadOnlyAsWholeUnitsOfOneCurrency` in `app/table`, and `TestAnOldNumberThatASpreadsheetRewroteIsRefused` in `app/steward`.
