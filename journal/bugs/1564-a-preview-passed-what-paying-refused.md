Status: fixed

Found by: [the review of what businesses use](../review-of-business.md).

# 1564: a preview passed what paying refused, and a capital letter paid again

**How it showed.** `--preview` passed a ref of 300 letters, since only paying asked the device. And a batch that was paid as `w03` was paid again as `W03`.

**Fix.** The device drafts a batch in one place, for both. It ignores the case of a lasting name.

**Test.** `TestABatchIsCheckedWholeAndPaidOnce` in `e2e`.
