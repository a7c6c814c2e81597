Status: fixed

Found by: a model, as second reader of the fix of 401.

# 462: A sync beside a payment could have it refused as `history_lacks`

**How it showed.** A device with a live grant and a whole history refused a new request. It had made 101 payments in the last ten minutes, and a sync ended just as it paid.

**Cause.** A payment searches the history, and then locks the log. The sync moved entries from the log to the history in between, so the check of [401](401-forgotten-payments.md) found them in neither.

**Fix.** The payment searches again, for as long as the history has come further since its last search.

**Test.** `TestASyncDuringAPaymentNeitherStopsItNorHidesAnEarlierOne`.

**Cost.** A payment that is refused for that reason searches twice.

**Second reader.** Without the fix its test fails. By reading, the loop repeats only while the history advances.
