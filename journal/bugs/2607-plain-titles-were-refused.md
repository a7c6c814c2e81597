Status: fixed

Found by: a model that tested the fixes to the reading of files.

# 2607: Plain titles and currencies were refused

**How it showed.** `All amounts in Kenya Shillings` and `Amount (Kshs)` got `bad_csv`.

**Cause.** The fix of [2545](2545-some-cut-amounts-are-still-paid.md) wanted every word after "amounts in" to be known, and its list lacked short forms.

**Fix.** One known unit among those words is enough, unless another names a scale. The lists are longer. A word that is still unknown is [2543](2543-right-files-are-refused-as-doubtful.md).

**Cost.** None is known.

**Test.** `TestFullColumnsOfNumbersAndEverydayUnitsAreRead`, in `cmd/tallyline`. With the code from before e882d029, it fails for both titles and for `Amount (Kshs)`.
