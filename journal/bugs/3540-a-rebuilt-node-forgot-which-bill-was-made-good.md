Status: fixed

Found by: a model that reviewed the recent index before its release.

# 3540: A rebuilt node forgot which bill was made good

**How it showed.** When a sale is made good from its payer's account, the line has the sale's reference, so that the payer's other devices know that the bill is paid.
A node that was being rebuilt left that out of each such line from before its snapshot. `statement --node` then differed from a whole node's.
Whole nodes would not sign its answer. But two liars could, and so could two more rebuilt nodes, and a device that believed it could pay the bill again.

**Cause.** An excerpt had its postings in the journal's form, which has no room for `Posting.More`. The two changes were made side by side, and the index's model has no such posting.

**Fix.** An excerpt has that field after each transfer. No release has excerpts, so their topics stay.

**Cost.** One byte for each transfer in an excerpt.

**Test.** `TestAnExcerptKeepsTheReferenceOfASaleThatWasMadeGood` in `internal/store/history`.
