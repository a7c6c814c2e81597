Status: fixed

Found by: a model that tested the fixes to the reading of files.

# 2606: A column of small numbers was refused

**How it showed.** Whole limits before a column `District` of 1, 1 and 2 got `bad_csv`.

**Cause.** The fix of [2545](2545-some-cut-amounts-are-still-paid.md) believed only the headings on its list.

**Fix.** A column that is not for notes also holds numbers if every row has one, and most of them are unlike cents and round thousands. A column of two digits under an unknown heading is [2543](2543-right-files-are-refused-as-doubtful.md).

**Cost.** A file in which every amount is cut like `125,432`, before such a column, is [2270](2270-a-cut-limit-in-a-short-row.md).

**Test.** `TestFullColumnsOfNumbersAndEverydayUnitsAreRead`, in `cmd/tallyline`. With the code from before e882d029, it fails for the columns `Grade` and `Invoice No`.
