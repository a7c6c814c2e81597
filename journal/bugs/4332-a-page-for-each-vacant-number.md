Status: fixed

Found by: a tester, at e5629717.

# 4332: After an accepted loss, one member could slow every later export

**How it showed.** A member paid 0.01 to each of 19,000 vacant numbers that were not neighbours. Every export then took 19,002 signed pages and 71 s, where it had taken 0.1 s.

**Cause.** The rows of a page of balances had no account numbers, so a page had to end at each gap. The check of an import for duplicates read the same pages.

**Fix.** Under version 5 of the rules, a row that follows a gap gives its number, and the page goes on. A page with no gap has the bytes that it had, and one reader serves both forms, so old exports verify as before. The pages of accounts and of past balances always had numbers.

**Test.** `TestPaidVacantNumbersShareAPageOfBalances` in `internal/ledger`.

**Cost.** The query must ask for such pages. The first fix gave them to every reader, and a review of it found that a released program would have counted rows and put balances under the wrong numbers. Earlier versions keep their pages, since nodes of two releases must sign the same answer. A paid vacant number still takes a row, as any account does.
