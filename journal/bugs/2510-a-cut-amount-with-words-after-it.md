Status: fixed

Found by: a model that reviewed the fixes to the reading of files.

# 2510: `1,250 wages` was paid as 1.00

**How it showed.** Under `account,amount,ref`, a row that ended in `1,250 wages` paid 1.00. Under `name,limit,member_no`, `Oak,12,50` got a limit of 12.00. Yet a right file with `380,40` under `amount,hours` was refused.

**Cause.** Each row was judged alone, and the end of an amount was seen only if no word followed it.

**Fix.** Every unquoted comma between digits is doubted if joining its two sides would give a row with other amounts. The row is then read only if its numbers are known to belong where they stand. A heading such as `hours` shows that, and so do rows that can be read in only one way, or a column that numbers the rows. It is still refused if the amount is unlike the others in its column: far smaller, the only one with no decimals, or the only limit that is not round. [2270](2270-a-cut-limit-in-a-short-row.md) is the case in which nothing is unlike a right file.

**Cost.** A file with a doubtful row is read twice. A right row such as `5,100 eggs` is refused until its amount is written as `5.00`.

**Tests.** `TestAnAmountThatACommaCutIsSeenWhateverFollowsIt` and `TestNumbersSideBySideAreReadIfTheRestOfTheFileExplainsThem` in `app/table`, and `TestALimitThatACommaCutIsSeenWhereItsRowIsUnlikeTheOthers` in `app/steward`.
