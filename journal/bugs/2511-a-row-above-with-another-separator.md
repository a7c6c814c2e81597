Status: fixed

Found by: a model that reviewed the fixes to the reading of files.

# 2511: a row above the headings was left out if it had another separator

**How it showed.** With `10000216;12` above `account,amount`, that person was not paid, and the command exited 0.

**Cause.** Lines above the headings were split only by the headings' separator.

**Fix.** Each is tried with every separator, and with spaces. It is a row if it has an account or a name, and a sum, unless a label such as `from` or `page` says what the number is.

**Cost.** A title that is only a name and a number, such as `Depot;3`, must be removed from a list of members.

**Tests.** `TestARowAboveTheHeadingsIsSeenWhateverItsSeparator` in `app/table`, and `TestAFileWithOneMistakeIsRefusedWithItsLine` in `cmd/tallyline`.
