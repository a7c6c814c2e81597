Status: fixed

Found by: a model that reviewed what businesses use, and another that tested files from spreadsheets.

# 2053: Opening balances come twice

A list that was sorted again, edited, or saved again by a spreadsheet brought every balance a second time.

**Cause.** The ledger knew a list only by its hash and its old numbers, and such changes alter both.

**Fix.** Under version 3 a ledger takes one list, whatever it says, unless the stewards name further books with `--ref` ([1560](1560-a-changed-list-brought-its-balances-twice.md)). Books that came under version 2 count as that one list. While a ledger is still on version 2, `account import` and the console refuse a second list if the cooperative's statement has any opening balance. [2260](2260-a-spreadsheet-rewrote-old-numbers.md) has the reading of the file.

**Cost.** Under version 2, a first import reads the cooperative's whole statement. Version 2 left no plain trace of finished books, so a ledger that made a pay-out of 0.01 or a write-off of nothing under it is asked for a reference even for its first books.

**Test.** `TestBalancesComeOnceUnderEachReferenceWhateverTheListSays`, `TestBooksOfVersion2CountAsALedgersFirst`, `TestAListWithNoOldNumbersBringsItsBalancesOnce` and `TestLong_UnderVersion2OnlyTheFirstBooksAreImported`.
