Status: fixed

Found by: [the review of what businesses use](../review-of-business.md), and then models that tested the clients and the wallet.

# 2012: A link is paid twice, with signal and no warning

**How it showed.** A second device paid a link that the first had paid. After [1585](1585-two-devices-pay-one-link.md), it still did if the question to the committee got no answer, if the amount was typed in the wallet, or if the first payment was the service's and had not yet been handed over.

**Cause.** The command line, the service and the wallet each had their own rule.

**Fix.** `Draft.Demand` judges a request, and `Draft.Payable` an offer to pay it. `Pay` asks about a link and has its payment confirmed before it answers. A link about which the committee has not answered is in doubt at any age, if the account has another device that can pay. [The options](../one-answer-about-a-payment.md).

**Cost.** Paying a link waits for one confirmation. With no signal, a link that is in doubt needs its amount typed, and gets status 503 from the service. Two devices that pay in the same moment still both pay, and the bill shows its `excess`.

**Tests.** `TestALinkIsAskedAboutAsItIsPaidAndItsPaymentIsConfirmedAtOnce`, `TestALinksPaymentThatIsKilledAnywhereIsConfirmedOnceByItsRetry`, `TestTheServicePaysManyAtOnceAndSaysWhatItPaid`, `TestLong_ALinkThatWasOpenedWithSignalIsNotPaidWithoutAWarningOnceSignalHasGone`, and the transcripts about links in `member/testdata/bills.txt`.
