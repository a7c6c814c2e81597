Status: fixed

Found by: a model, by reading.

# 2641: Confirming each link or request by itself uses up the budget of bytes

**How it showed.** After some thousands of links in a row through `serve`, or of requests through `pay` on an account with two devices, payments that had to fetch credit failed, and `sync` got `over_budget`.

**Cause.** Each payment was a command of its own. The pacing of [2421](2421-a-busy-service-uses-up-its-budget.md) was a count in one program's memory, and left links out.

**Fix.** That count is gone. The [question before a payment](2426-a-device-that-knows-of-no-other.md) reads whether the device has used half of its budget. If it has, the payment is left to the next sync, which hands over many in one command.

**Cost.** Until that sync, another device could pay such a request too. For `serve` that is at most six seconds, and now begins after about 3,000 payments where it began after 300. The stewards see the device as `heavy` meanwhile.

**Test.** `TestLong_ConfirmingEachPaymentAtOnceStopsShortOfTheBudget`.
