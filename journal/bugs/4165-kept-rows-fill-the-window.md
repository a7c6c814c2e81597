Status: fixed

Found by: a tester, at e5629717.

# 4165: Old wages pushed the newest sale out of the table

**How it showed.** A device that had made 51,000 payments with notes dropped every other payment after a grant's lifetime, and could not refund it.

**Cause.** The device's own payments with notes are kept for good, and they counted towards the window.

**Fix.** [The table counts the rows that it has passed over,](../dropped-rows.md) and its refused receipts, and leaves them out of the window.

**Cost.** Such a table is larger by what it keeps for good. Its keys are counted once, when it first has more rows than its window.

**Test.** The story "Payments that are kept for good take no room in the window", in `member`.
