Status: limit

Found by: a tester, at e5629717.

# 4249: A comma in a note changes the amount of a row that lacks its last cell

**How it shows.** Under `account,note,amount,hours`, somebody types the note `rate,12.50` with no quotation marks, then the amount 400.00, and leaves the hours out. The row `10000119,rate,12.50,400.00` pays 12.50. It takes both slips, in a file that was typed by hand, and no `--total`.

**Why no reader can fix it.** A spreadsheet writes those very bytes for the note `rate`, the amount 12.50 and 400.00 hours. A reader that is given the same bytes gives the same answer, so it must misread one of the two, or refuse both. To refuse both is to refuse every file with commas that has a column of text before its amounts and a number after them, which earlier releases read. `--total` tells them apart. This is what is left of [bug 3206](3206-a-note-or-a-second-list-hid-an-amount.md).

**Test.** `TestACommaInANoteOfAShortRowChangesNoAmount`, in `app/table`, is expected to fail.
