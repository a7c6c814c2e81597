Status: fixed

Found by: the review of 13a9591.

# 507: Cancel was ignored late in a fetch

**How it showed.** The member pressed *Cancel* 6 to 8 s into a fetch, and the payment was made.

**Cause.** A context that has timed out never says that it was cancelled. Nor did anything look while a payment waited for its turn at the storage.

**Fix.** The bill carries the member's own context, which the device asks in its turn, just before it writes.

**Tests.**

- `TestLong_APaymentThatIsCalledOffLateIsNotMade`
- `TestAPaymentThatIsCalledOffWhileItWaitsForTheStorageIsNotMade`
- `TestLong_APaymentThatWaitsForAnotherTabSaysSoAndCanBeCalledOff`

**Cost.** None.

**Second reader.** With the fix taken out, both tests outside the browser made the payment. The screen's ways of leaving were read, and each calls the payment off.
