Status: fixed

Found by: models that fixed and tested the reading of files.

# 2543: Some files that version 2 read rightly are refused

**How it shows.** `bad_csv` meets `380,10 eggs` or `380,117` under `amount,ref`, if nothing else in the file shows that references begin so. So it does whole amounts before an unknown column of two digits, and two whole numbers before an amount that an unknown number follows. It also meets a heading with an unknown word, such as `Amount (florets)`, a member called `Total Harvest` who has no old number, and a last member whose limit happens to be the sum of the others. Nothing is changed, and the message says how to mend the file.

**Cause.** Each of these files has a second author, who means other sums. A reader that takes them pays the wrong sums of [2545](2545-some-cut-amounts-are-still-paid.md).

| The rows | The other author |
|---|---|
| `380,10 eggs` under `amount,ref` | means 380.10 for eggs. |
| `7,50 eggs` under `limit,note`, below `1250.50` | added a row by hand, and means 7.50. No other note begins with a number. |
| `400,117` and `380,240` under `limit,memo` | counts in shillings, marks thousands, and has no memos. That is 2545's first file with other digits. |
| `500,17` and `250,` under `limit,member_no` | means 500.17, and has no old numbers. No other row has one. |
| `380` under `Amount (florets)` | calls a hundredth of the unit a floret. Only a list tells that word from `lipas`, since a ledger does not know its unit's name. |

**What was tried.** [2513](2513-right-files-were-still-refused.md) guessed, and took every unit that was no known fraction, multiple or rate. [Wrong sums were then paid](2542-a-looser-reader-let-wrong-files-through.md). Nor can every single digit be taken for a count, since `12,5 wages` means 12.50.

So only the closed lists have grown. `10 loaves`, `Amount (two weeks)`, `(acorns)` and `(FMC)` are read. So is a count from 2 to 12 of goods that are sold by the piece, as in `2 goats` and `12 eggs`, unless it is 5 or 10, with which prices end, or other amounts are written like `380.00`. Whoever means 380.20 by `380,2 goats` has [2270](2270-a-cut-limit-in-a-short-row.md). [Reading tables](../reading-tables.md) has the figures.

**Fix.** With its total, or the number of its members, each of these files is read. The exception is `Amount (florets)`: an amount's heading is on a closed list by design, and the refusal says to call the column `amount`.

**Test.** `TestARightFileIsReadWithItsTotal`, in `cmd/tallyline`.
