Status: fixed

Found by: [the review of what businesses use](../review-of-business.md), and a model that tested the wallet in a browser.

# 2018: The same payment is made again under another name

**How it showed.** An `--id` in other capitals paid again. So did a second tab, and a standing order that was stopped and set up again. Replacing a phone ended its orders without a word.

**Cause.** Names were compared exactly. The wallet looked for a repeat only when it drafted a payment, and never for an order.

**Fix.** A batch's or an order's name ignores case, and a single payment's fails with `name_used` in other capitals. The wallet's payment looks for a repeat in the turn that saves it. It adds an order whose first period seems paid only once the member has been shown that. Replacing or reporting a device says that its orders end, and retiring one lists them. [The options](../one-answer-about-a-payment.md).

**Cost.** A program cannot use two names that differ only in case. A lost device's orders must still be set up again by hand, since nothing else knows them. A name that version 2 stored with capitals is known only as it was written.

**Tests.** `TestATabIsAskedAboutAPaymentThatAnotherHasMadeSinceItsDraft`, `TestAStandingOrderThatWouldPayAPeriodAgainIsAddedOnlyOnceTheMemberHasBeenAsked`, `TestADayThatVersionTwoPaidUnderAnOrdersNameIsNotPaidAgain`, `TestAMemberIsToldThatStandingOrdersEndWithTheirDeviceAndWhatIsPaidAlready`, `TestLong_TheWalletAsksAboutWhatWasPaidSinceItsScreenWasDrawn`, and the transcript "A name in other capitals neither pays again nor passes for the first payment".
