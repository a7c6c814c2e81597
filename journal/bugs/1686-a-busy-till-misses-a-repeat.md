Status: fixed

Found by: a model that reviewed the change, with `BenchmarkOldTill`.

# 1686: A busy till paid slowly, and did not notice a repeat

**How it showed.** Paying a request took 0.90 s on a month-old till, and 0.59 s on a new one. After 2,000 later sales, the wallet also did not ask before it repeated a payment of the last hour.

**Cause.** To look for that payment, it read the last hour's rows, sales and all, and gave up after 2,000.

**Fix.** The account's own payments have an index, by payee.

**Test.** `TestABusyTillFindsARepeatedPaymentWithoutReadingItsSales` in `member`.
