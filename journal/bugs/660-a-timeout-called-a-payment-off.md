Status: fixed

Found by: a model, as second reader of the fix of 640.

# 660: The wallet took a fetch that timed out for a payment that was called off

**How it showed.** A payment waited for credit, and a routine sync brought it meanwhile. When the fetch timed out, the wallet refused the payment: "this device has 1.00 left of its grant", though it had 100.00. No money was lost.

**Cause.** The fix of [640](640-every-receipt-handed-in-by-itself.md) ended every job of the wallet by cancelling it, where there had been a deadline. A payment that is cancelled is not tried again.

**Fix.** A job that a member waits for has a deadline again. That came with the fix of [645](645-the-console-gave-a-whole-job-twenty-seconds.md), and nothing held it in place.
Meanwhile `TestLong_APaymentThatIsCalledOffLateIsNotMade` passed even with its own fix taken out.

**Test.** `TestAPaymentWhoseFetchTimesOutIsMadeIfTheCreditHasCome`, which failed with the cancelling.

**Cost.** None.

**Second reader.** With the cancelling put back its test failed as stated, and without `Wanted` both tests of calling off failed. A lost signal and the command line did the same harm: [780](780-a-failed-fetch-called-a-payment-off.md).
