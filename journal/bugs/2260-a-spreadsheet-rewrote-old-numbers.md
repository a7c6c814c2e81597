Status: fixed

Found by: a model that tried other systems' bug reports on this one.

# 2260: an old number that a spreadsheet rewrote counted as new

**How it showed.** Members who had moved in as `71` and `440123000017` came again as `71.0` and `4.40123E+11`, with their balances. This is the reader's part of 2053.

**Cause.** Any short text was taken as an old number, and compared as it was spelt.

**Fix.** An import refuses a number with empty decimals or an exponent, one that has become a date, and a spreadsheet's error. It takes `1,300` and `1300` for the same member. It does not mend `71.0`, which may have been `0071` or `71.0` in the old books.

**Cost.** Old books whose numbers really look so need a letter before them.

**Tests.** `TestAnOldNumberThatASpreadsheetRewroteIsRefused` and `TestAnOldNumberIsKnownHoweverItIsSpelt` in `app/steward`.
