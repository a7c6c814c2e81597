Status: fixed

Found by: a model that reviewed the fixes to the reading of files.

# 2268: the checks for doubtful files refused ordinary ones

**How it showed.** Files that version 2 read rightly failed with `bad_csv`. They had headings like `Amount (credit units)`, `Amount (after tax)` or `Amount (Jan-27)`, a title with `per cent`, or the columns `net,vat,amount`, `start,end` or `limit used`. Others had dates under `due` or `Balance date`, opening hours, an address of two lines, or the note `farms together with Ben`.

**Cause.** The fixes for 2050, 2052 and 2055 went by single words, and took anything with a digit for an amount.

**Fix.** A heading may have more kinds of date, currency and plain word. A net amount to the left of the amount is no rival. Dates, hours and streets are not amounts. Outside the name, a word for a total counts only in a cell of up to three words.

**Cost.** None. [2513](2513-right-files-were-still-refused.md) has the files that were still refused after this.

**Tests.** `TestWhatChangesNoAmountIsPassedOver` in `app/table`, and `TestADateOrAnHourIsNotTakenForABalance` and `TestAFooterOrAStaleSubtotalOpensNoAccount` in `app/steward`.
