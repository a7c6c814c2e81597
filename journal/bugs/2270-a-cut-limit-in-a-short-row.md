Status: open

Found by: the model that fixed the reading of files.

# 2270: an unquoted `250,50` in a row that lacks a cell is read as 250.00

**How it shows.** Under `name,limit,member_no`, and below `Elm,100,49`, the row `Oak,250,50` was meant as a limit of 250.50 with no old number. It opens an account with a limit of 250.00 and the old number 50. A batch or a file of limits is misread alike before any column of such numbers, or where the end of the row reads as a measure, a date or an address, as in `400,12 May`.

**Cause.** The comma adds the cell that the row lacks, and the next column holds numbers. The file is then the same, byte for byte, as a right one.

**What was tried.** [2510](2510-a-cut-amount-with-words-after-it.md) refuses such a row if it is unlike the others, as `Oak,12,50` is among round limits. Refusing all would refuse `Oak,500,17`, which is how spreadsheets save a right list. `TestALimitThatACommaCutIsSeenWhereItsRowIsUnlikeTheOthers` holds that this very file is read. [Reading tables](../reading-tables.md) has the rule.

**Tests.** `TestALimitThatACommaCutInAShortRowIsNotMisread` in `internal/app/steward` is marked as expected to fail.
