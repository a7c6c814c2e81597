Status: fixed

Found by: a model that tested the fixes to the reading of files.

# 2610: A payroll was refused though its amounts had decimals

**How it showed.** `260,50,310.00,620.00` under `Basic,Allowance,amount,YTD` got `bad_csv`.

**Cause.** Each column before the amount had to have a known heading.

**Fix.** A column there needs only a number in every row. `YTD` is known to hold sums. An unknown column of numbers after the amount is [2543](2543-right-files-are-refused-as-doubtful.md).

**Cost.** None is known.

**Test.** `TestFullColumnsOfNumbersAndEverydayUnitsAreRead`, in `cmd/tallyline`. With the code from before e882d029, it fails for the file with the column `YTD`.
