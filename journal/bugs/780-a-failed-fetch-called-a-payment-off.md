Status: fixed

Found by: a model, as second reader of the fix of 660.

# 780: A fetch that lost its signal, or timed out on the command line, called a payment off

**How it showed.** As in [660](660-a-timeout-called-a-payment-off.md): a payment waited for credit, another sync brought it, and the payment was refused with "this device has 1.00 left of its grant".
That still happened in the wallet when no node could be reached, and with `pay --fetch` when its time ran out. No money was lost.

**Cause.** Both end a fetch by cancelling it, and the client took any cancelling for the member's.

**Fix.** The client goes by the bill's `Wanted`, which only the member ends. The command line now sets it too, so only an interrupt calls its payment off.

**Tests.** `TestAPaymentWhoseFetchLosesTheSignalIsMadeIfTheCreditHasCome` and `TestAPaymentWhoseFetchTimesOutIsMadeFromAnotherSyncUnlessItWasInterrupted` fail without the fix.

**Cost.** None.

**Second reader.** With the client's line put back, both tests failed. By reading, both callers wait for the payment to end before they answer, so none is made after its member was told that it failed.
