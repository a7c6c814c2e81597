Status: fixed

Found by: a trial of the real programs at ded9d1a5.

# 1201: Amounts and files were refused as people really write them

**How it showed.** `1,250.00`, which the screens themselves show, and `.5` were not amounts. Tabs, CR line ends, `sep=;`, UTF-16, a line of spaces and the heading "Credit limit" were refused, with a message that hid the cause.

**Cause.** The wallet, the import and the command line each had a narrow reader of their own.

**Fix.** There is one reader of amounts and [one of tables](../tables.md).

**Tests.** `TestAmountsAreReadAsPeopleTypeThem` in `protocol`, and those of `app/table`.
