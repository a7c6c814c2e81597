Status: fixed

Found by: a model that tried other systems' bug reports on this one.

# 2050: ditto marks joined two rows

**How it showed.** Of three wages, two had a typed `"` as their reference. Two were paid, and the command exited 0. An import lost a member in the same way.

**Cause.** In CSV the first mark opens a cell and the second closes it, so the row between them became part of that cell.

**Fix.** The reader refuses a record of several lines if more than one of those lines could be a row, or if one of its quotation marks could be a cell by itself. The headings get the same check. A ditto mark of any shape is refused in a column that is read, where it would become a name or a reference. Refusing every cell of several lines would be simpler, but spreadsheets save addresses so.

**Cost.** An address whose second line looks like a whole row must be put on one line.

**Tests.** `TestNoDittoMarkJoinsRowsOrBecomesAValue` and `TestAFileAsItIsReallySavedReadsLikeACleanOne` in `app/table`.
