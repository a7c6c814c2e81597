Status: fixed

Found by: a model that tested the core, and one that tested the clients.

# 2623: A pause or a suspension voids a cap, a lower limit or a closing

A phone carried 800.00. Its account was paused or suspended, and then the phone was capped at 20.00, or the limit lowered to that. It synced three times, and paid 800.00.
A barred device of a closed account kept its grant in the same way. And `serve` went on paying for minutes after it had read of a closing, or of a cap that came with its news.

**Cause.** Only the answer to a refill told a device to give credit back, and the ledger gives no such advice with a refusal.

**Fix.** Every exchange that reads the account, and every read of news, now ends with one check. If refills are stopped, the device works out what its cap, the limit and a closing allow, cuts its own grant to that, and tells the committee. Otherwise it syncs if its cap is pending, as before.
Advice from the ledger would have needed version 3 of the rules, and devices of both releases follow advice only for a request that has won. So a closed account's device now gives its grant back under version 1 too.

**Cost.** A capped device whose refills are stopped reads a day of its statement at each sync, while it has a grant. A device that skips reading its account in a rush cuts its grant only when it next reads.
A backup that does not know it was restored may cut a grant from which its original has paid. That payment then waits for the pause to end, or for `device honour`, as after any release by such a copy.

**Tests.** `TestACapALowerLimitAndAClosingCutAGrantThoughRefillsAreStopped` and `TestADeviceThatHearsOfACapOrAClosingWithItsNewsCutsItsGrant`.
