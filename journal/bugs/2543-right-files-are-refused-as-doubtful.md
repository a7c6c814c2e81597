Status: open

Found by: models that fixed and tested the reading of files.

# 2543: Some files that version 2 read rightly are refused

**How it shows.** `bad_csv` meets the row `380,10 loaves` under `amount,ref`, a heading with an unknown remark such as `Amount (two weeks)`, and a member called `Total Harvest` who has no old number. Nothing is changed, and the message says how to mend the file.

**Cause.** The row could as well be 380.10 for loaves, and the remark could give another scale.

**What was tried.** [2513](2513-right-files-were-still-refused.md) allowed any remark that was not known to be harmful, and [wrong sums were then paid](2542-a-looser-reader-let-wrong-files-through.md).

**Test.** `TestEveryFileThatVersionTwoReadRightlyIsRead`, in `cmd/tallyline`, is expected to fail.
