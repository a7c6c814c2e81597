Status: fixed

Found by: a tester, at e5629717.

# 4163: A busy till forgot the parts of a bill that was still owed

**How it showed.** 4.00 of 10.00 was paid, and 1.00 of that refunded. After 50,000 more payments the bill still asked 7.00, but its link had lost its round, so the customer could pay only 6.00.

**Cause.** The table took any refund to have called the bill off, and dropped its rows, although the issued bill was unpaid.

**Fix.** The rows stay for as long as the issued bill is unpaid. Rows that an earlier release has dropped do not come back. For such a bill, make a new one for what is due.

**Test.** The story "An open bill keeps its parts, though one has been refunded", and `TestRandomBillsHaveTheSameAnswersWithATinyWindow`, in `member`.
