Status: fixed

Found by: a trial of the real programs at ded9d1a5.

# 1202: Spreadsheets misread exports

**How it showed.** An evening's payment was under the next day, names in reports and invitations were garbled, and the payment `4:1` became a time.

**Cause.** Five places wrote CSV, all in UTC, and only two added a byte-order mark.

**Fix.** [One writer](../tables.md) formats each cell by its type.

**Tests.** `TestASpreadsheetReadsEachCellAsItWasMeant` in `app/table`.
