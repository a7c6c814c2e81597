Status: fixed

Found by: the model that fixed the reading of files.

# 2270: an unquoted `250,50` in a row that lacks a cell is read as 250.00

**How it shows.** Under `name,limit,member_no`, and below `Elm,100,49`, the row `Oak,250,50` was meant as a limit of 250.50 with no old number. It opens an account with a limit of 250.00 and the old number 50. A batch or a file of limits is misread alike before any column of such numbers, or where the end of the row reads as a measure, a count, a date or an address, as in `400,12 May` or `380,2 goats`.

**Cause.** The comma adds the cell that the row lacks, and the next column holds numbers. The file is then the same, byte for byte, as a right one. Two authors write this:

    name,limit,member_no
    Elm,100,49
    Oak,250,50

One saved it from a spreadsheet, and Oak is member 50 with a limit of 250.00. The other typed the last row for a new member with no old number and a limit of 250.50. Whatever a reader does, one of them is refused or misread.

**What was tried.** [2510](2510-a-cut-amount-with-words-after-it.md) refuses such a row if it is unlike the others, as `Oak,12,50` is among round limits. The reader also refuses a round ending that interrupts a count, as the 50 does in 1, 2, 50, 4, 5 (a count of three refused the right hours 38, 39, 20, 40), and one that is no month under the heading `month`. At the end of a count such an ending is read, since old books often give their own account a round number. Refusing all would refuse `Oak,500,17`, which is how spreadsheets save a right list. [Reading tables](../reading-tables.md) has the rule.

**Fix.** Such a file is read only with its total, and the guesses above are deleted.

**Tests.** `TestALimitThatACommaCutInAShortRowIsNotMisread` in `app/steward`, and `TestAFileIsReadOnlyIfItAgreesWithItsFigures` in `e2e`.
