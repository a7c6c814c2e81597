Status: fixed

Found by: the developer who followed the lead of [841](841-a-lost-history-and-a-wrong-date.md).

# 842: a request that was dated ahead was paid again, with the history whole

**How it showed.** A till's clock jumped an hour ahead, and it made a request. The payer paid it, made some hundreds of other payments, and then paid it again.

**Cause.** The search for earlier payments left out the pages of the history that were older than the request's date, which is only the payee's word.

**Fix.** The search for a single request takes in the whole history.

**Tests.** `TestARequestThatIsDatedAheadIsNotPaidAgain`.

**Cost.** Reading a single request, and paying it, each read every page of the account's history, one at a time. A busy till that pays a request waits longer as its history grows. That was not measured.
