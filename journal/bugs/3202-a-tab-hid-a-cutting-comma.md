Status: fixed

Found by: a model that reviewed version 4.

# 3202: A tab or a no-break space hid a comma in an amount

**How it showed.** In a file with commas, `400,50` with a tab or a no-break space beside its comma was paid as 400.00, and no total was asked for. Release 3 refused it.

**Cause.** Cells lose every kind of space, but the row as it was typed lost only plain ones. The two then differed, which was taken to mean that a quotation mark stood between the cells.

**Fix.** Both lose every kind of space.

**Test.** `TestNoKindOfSpaceHidesACommaInAnAmount`, in `cmd/tallyline`.
