Status: fixed

Found by: a model, by reading. A model that tested the clients found the double payments.

# 2641: Confirming each link or request by itself uses up the budget of bytes

**How it showed.** After some thousands of links in a row through `serve`, or of requests through `pay` on an account with two devices, payments that had to fetch credit failed, and `sync` got `over_budget`. And after 300 plain requests `serve` answered before a payment was confirmed, so a second service paid 26 of the next 27 again.

**Cause.** Each payment was a command of its own. The pacing of [2421](2421-a-busy-service-uses-up-its-budget.md) was a count in one program's memory, and left links out.

**Fix.** That count is gone. The [question before a payment](2426-a-device-that-knows-of-no-other.md) reads whether the device has used half of its budget. If it has, the device waits four seconds before each confirmation, in which it regains more than that uses. Leaving the payment to the next sync was tried first, and only moved the double payments from the 300th request to the 3,000th.

**Cost.** After about 3,000 requests in quick succession, an account with two paying devices pays one in four seconds, unless it gives the service several at once. The stewards see the device as `heavy` meanwhile.

**Test.** `TestLong_ConfirmingEachPaymentAtOnceStopsShortOfTheBudget`.
