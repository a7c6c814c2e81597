Status: fixed

Found by: a model, by reading.

# 2421: A service that pays all day uses up its budget of bytes

**How it showed.** With a payment every two seconds, `serve` sent 154 bytes of commands a second, and a device regains 128. At that rate its refills would get `over_budget` after about 23 hours. We measured the rate in virtual time, and did not wait for the refusal.

**Cause.** The service asked for a refill every two seconds while it had anything to hand over.

**Fix.** Once it is a hundred refills ahead, it asks every six seconds. A reviewer then used up the budget with 6,800 requests, each of which [2420](2420-a-request-is-paid-twice-with-signal.md) had confirmed by itself. [2641](2641-confirming-each-payment-uses-up-the-budget.md) has the fix of that.

**Cost.** After five minutes of steady paying, a payment may wait six seconds to be confirmed, where it waited two.

**Tests.** `TestAServiceThatPaysAllDayStaysWithinItsBudgetOfBytes` and `TestLong_ConfirmingEachPaymentAtOnceStopsShortOfTheBudget`.
