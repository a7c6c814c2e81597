Status: open

Found by: models that fixed and tested the reading of files.

# 2543: Some files that version 2 read rightly are refused

**How it shows.** `bad_csv` meets `380,10 eggs` or `380,117` under `amount,ref`, if nothing else in the file shows that references begin so. So it does whole amounts before an unknown column of two digits, and two whole numbers before an amount that an unknown number follows. It also meets a heading with an unknown word, such as `Amount (acorns)`, and a member called `Total Harvest` who has no old number. Nothing is changed, and the message says how to mend the file.

**Cause.** `380,10 eggs` is, byte for byte, what somebody types who means 380.10 for eggs. A ledger does not know its unit's name, so an acorn may be a hundredth of it. A reader that takes these files pays the wrong sums of [2545](2545-some-cut-amounts-are-still-paid.md).

**What was tried.** [2513](2513-right-files-were-still-refused.md) guessed, and [wrong sums were then paid](2542-a-looser-reader-let-wrong-files-through.md). The closed lists now have more harmless words, so `10 loaves` and `Amount (two weeks)` are read. [Reading tables](../reading-tables.md) has the figures.

**Test.** `TestEveryFileThatVersionTwoReadRightlyIsRead`, in `cmd/tallyline`, is expected to fail.
