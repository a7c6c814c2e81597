Status: fixed

Found by: a model that reviewed the change, with the real programs.

# 1683: A file with grouped account numbers was refused

**How it showed.** A list of wages in which a spreadsheet had written `10,001,768`, `10.001.768` or the same with no-break spaces was refused. Amounts in those forms were read.

**Cause.** Only the reader of amounts knew about groups.

**Fix.** Both readers use one function for them. An amount such as `100,001.19` is still no account's number.

**Tests.** `TestAnAccountsNumberIsReadAsASpreadsheetGroupsIt` in `protocol`.
