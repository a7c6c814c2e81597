Status: fixed

Found by: a model that reviewed the fixes to bills.

# 2420: Two devices with signal both pay a request

**How it showed.** A phone paid a bill's `request`, and the bill was confirmed. Three seconds later the member's tablet, which had signal, paid it again.

**Cause.** [2012](2012-a-link-is-paid-twice.md) had a device ask the committee only about a link.

**Fix.** `Account.Pay` asks about any single request, and then has its payment confirmed if the account has another device that can pay. It gives up as soon as no node can be reached, and at a counter after a second. What cannot be fixed is [419](419-two-devices-pay-one-bill.md).

| Option | Verdict |
|---|---|
| Ask only if the device knows of another | It was chosen at first, and left [2426](2426-a-device-that-knows-of-no-other.md). |
| Wait three seconds for each answer | Only the service does. A stall with poor signal cannot. |
| Mark a bill's `request`, and leave a counter's alone | A counter's is paid twice too, and so are all that version 2 has made. |
| Doubt a new request if there is no answer, as with a link | That would hinder every offline payment at a counter. |

**Cost.** On such an account, paying a request with signal takes a read and a confirmation before the receipt shows, and about 300 bytes of the device's budget. That adds at most 1.3 s, or in the service three seconds for each answer that does not come. A connection that is too slow to answer in that time counts as no signal. On one machine, `pay` took 0.04 s with a healthy committee, 0.02 s with none, and 0.72 s with all its nodes paused.

**Tests.** `TestTwoDevicesWithSignalPayARequestOnceInAnyForm`, `TestARequestIsAskedAboutAsItIsPaidAndItsPaymentIsConfirmedAtOnce`, `TestTheServiceAndAnotherDevicePayARequestOnce`, `TestABadNetworkDelaysThePaymentOfARequestOnlyBriefly`, `TestLong_AFetchsTimeoutDoesNotHoldUpARequestThatFits`, `TestTwoSilentNodesLetNoRequestBePaidTwice`, `TestALiarCannotUseUpTheTimeForAskingAboutARequest`, and the transcript "So does the payment of a plain request".
