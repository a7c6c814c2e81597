Status: fixed

Found by: a model that read the manual's caveat about it, before the release.

# 3541: Paging through a CSV took quadratic time

**How it showed.** Each `statement --csv --after CURSOR --limit N` read all the lines after the cursor. A script that read 10,000 lines in pages of 500 asked for 139,140.

**Cause.** The new column `balance` needs the balance at the cursor, and nodes tell only the present one.

**Fix.** The cursor that a CSV gives carries the balance, under its check digits. Any other cursor still works, and costs one pass over the later lines.
A till for staff knows no balance, and so passes none on. The cursor also says when its line was confirmed, so that its balance is not used for a `--from` that is later.
The same script now asks for 31,500, since each call still reads its cursor's block again, as in every release.

**Cost.** Such a cursor shows the balance to whoever sees it, as the CSV does, and earlier releases refuse it with `bad_cursor`.

**Tests.** `TestPagingThroughACSVDoesNotReadTheLaterLinesEachTime`, `TestTheBalanceIsRightAfterAnyCursor` and `TestACursorKeepsABalanceBelowZeroAndNoneFromATillForStaff`, in `app/statement`.
