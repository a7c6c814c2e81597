Status: fixed

Found by: a model that reviewed the fixes to the reading of files.

# 2264: the amount before deductions or corrections was paid

**How it showed.** With `amount,advance,amount due`, a batch paid 100.00 where 80.00 was due. It did the same beside `to pay`, `take home`, `total` and `Amount (EUR)`, and beside a `corrected amount` of `€80.00`. A `new account` was passed over. A file of limits changed nothing if the new ones were under `limit 2027` or `NewLimit`, or were written `"1,500"`.

**Cause.** A column was a rival only if its heading had a word such as new, and a cell only if it could be paid as it stood.

**Fix.** Any sum of money in a rival column counts. A column to the right is also a rival if it has the same name but for a date or a currency, or in a batch if it is named for what is left to pay. A needed column that holds no amounts can have a rival too.

**Cost.** A running total that is called only `Total`, or last year's amounts to the right of this year's, must be renamed or removed.

**Tests.** `TestAColumnThatRevisesOrWorksOutTheAmountIsNotLeftOut` in `app/table`, and `TestAFileOfLimitsWithTwoAccountsInARowIsRefused` in `app/steward`.
