Status: fixed

Found by: the model that followed the lead of [841](841-a-lost-history-and-a-wrong-date.md).

# 842: a request that was dated ahead was paid again, with the history whole

**How it showed.** A till's clock jumped an hour ahead, and it made a request. The payer paid it, made some hundreds of other payments, and then paid it again.

**Cause.** The search for earlier payments left out the pages of the history that were older than the request's date, which is only the payee's word.

**Fix.** The search for a single request takes in the whole history.

**Tests.** `TestARequestThatIsDatedAheadIsNotPaidAgain`.

**Cost.** Reading a single request, and paying it, each read every page of the account's history, one at a time. A busy till that pays a request waits longer as its history grows.
The tester who attacked this fix measured it, with three payments each on a loaded server. A phone was not tried.

| Lines in the history | Command line, `pay` | Wallet in Chromium, read + pay |
|---|---|---|
| 20,000, without this fix | 0.03 s | 0.1 + 0.15 s |
| 20,000 | 0.8 to 1.0 s | 0.9 to 1.4 + 1.8 s |
| 100,000 | 3.1 to 3.9 s | 3.9 + 6.9 to 7.9 s |

It grows without bound. A standing request stays at 0.1 + 0.1 s.

**Tester.** On seven real nodes, requests dated an hour ahead, as far ahead as can be written, and not at all were each refused with `already_paid` after 420 more payments. With the fix taken out, the test fails because the request is paid again. The cost was measured on a loaded server: with 20,000 lines of history, paying a request took 0.9 s on the command line and about 2.7 s in the wallet, against 0.03 s and 0.25 s without the fix; with 100,000 lines it took over 3 s and 11 s (bug 848).
