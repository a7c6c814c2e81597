Status: fixed

Found by: a tester, at e5629717.

# 4166: A busy device paid a period twice under a new standing order

**How it showed.** A yearly fee was paid by hand. After 50,000 payments, a yearly order for it was added with no warning, and paid at once.

**Cause.** Adding an order looks only in the table. The first instalment read the committee's statement, but passed over the device's own payments, since those were taken to have been checked.

**Fix.** It passes over only those that are newer than any row that the table has dropped. The order then waits with `seems_repeated`.

**Test.** The story "A new standing order waits if the device has dropped its own payment of the first period", in `member`.
