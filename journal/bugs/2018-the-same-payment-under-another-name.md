Status: fixed

Found by: [the review of what businesses use](../review-of-business.md), and a model that tested the wallet in a browser.

# 2018: The same payment is made again under another name

**How it showed.** An `--id` in other capitals paid again. So did a second tab, and a standing order that was stopped and set up again. Replacing a phone ended its orders without a word.

**Cause.** Names were compared exactly. The wallet looked for a repeat only when it drafted a payment, and never for an order.

**Fix.** A batch's or an order's name ignores case, and a single payment's fails with `name_used` in other capitals. The wallet's payment looks for a repeat in the turn that saves it. It adds an order whose first period seems paid only once the member has been shown that. `standing add` refuses such an order, or a second equal one, unless it is given `--anyway`. If a new device hears of the other payment only at its next sync, the order waits for a review. Replacing or reporting a device says that its orders end, and retiring one lists them. [The options](../one-answer-about-a-payment.md).

**Cost.** A program cannot use two names that differ only in case. A script that adds two equal orders must give `--anyway`, or a `--ref` for each. An order's stored form has one more field. A lost device's orders are [2423](2423-a-lost-devices-orders-end.md), and the names that version 2 stored are [2226](2226-an-old-name-in-other-capitals-pays-again.md).

**Tests.** `TestATabIsAskedAboutAPaymentThatAnotherHasMadeSinceItsDraft`, `TestAStandingOrderThatWouldPayAPeriodAgainIsAddedOnlyOnceTheMemberHasBeenAsked`, `TestADayThatVersionTwoPaidUnderAnOrdersNameIsNotPaidAgain`, `TestAMemberIsToldThatStandingOrdersEndWithTheirDeviceAndWhatIsPaidAlready`, `TestLong_TheWalletAsksAboutWhatWasPaidSinceItsScreenWasDrawn`, and the transcripts "An order that would pay a period twice is added only if the member insists", "An order waits if its device then hears that another has paid its first period" and "A name in other capitals neither pays again nor passes for the first payment".
