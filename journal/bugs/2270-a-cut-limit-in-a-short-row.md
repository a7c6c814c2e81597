Status: open

Found by: the model that fixed the reading of files.

# 2270: an unquoted `12,50` in a row that lacks a cell is read as 12.00

**How it shows.** Under `name,limit,member_no`, the row `Oak,12,50` was meant as a limit of 12.50 with no old number. It opens an account with a limit of 12.00 and the old number 50. A file of limits is misread alike before a report's column of amounts.

**Cause.** The comma adds the cell that the row lacks, and the next column holds numbers. The file is then the same, byte for byte, as a right one.

**What was tried.** [2051](2051-an-amount-was-cut-at-its-comma.md) and [2267](2267-a-limit-in-a-report-was-cut.md) refuse the rows whose other reading is absurd. Refusing all would refuse `Oak,500,17`, which is how spreadsheets save a right list. The other rows cannot decide it either, since a spreadsheet writes `500` beside `"250,50"` in one column.

**Tests.** `TestALimitThatACommaCutInAShortRowIsNotMisread` in `internal/app/steward` is marked as expected to fail.
