Status: fixed

Found by: a model that reviewed the fixes to bills.

# 2420: Two devices with signal both pay a request

**How it showed.** A phone paid a bill's `request`, and the bill was confirmed. Three seconds later the member's tablet, which had signal, paid it again.

**Cause.** [2012](2012-a-link-is-paid-twice.md) had a device ask the committee only about a link.

**Fix.** `Account.Pay` asks about every single request, and then has its payment confirmed. It gives up as soon as no node can be reached, and after three seconds of silence. What is left is [419](419-two-devices-pay-one-bill.md).

| Option | Verdict |
|---|---|
| Ask only if the account has another device | The device may not have heard of it yet. |
| Have the payment confirmed only if there is another | A device that is added next would pay again. |
| Mark a bill's `request`, and leave a counter's alone | A counter's is paid twice too, and so are all that version 2 has made. |
| Doubt a new request if there is no answer, as with a link | That would hinder every offline payment at a counter. |

**Cost.** With signal, paying a request takes a read and a confirmation before the receipt shows, and about 300 bytes of the device's budget. On a network that hangs it takes three seconds longer. A device that already knows of the payment asks too.

**Tests.** `TestTwoDevicesWithSignalPayARequestOnceInAnyForm`, `TestARequestIsAskedAboutAsItIsPaidAndItsPaymentIsConfirmedAtOnce`, `TestTheServiceAndAnotherDevicePayARequestOnce`, `TestABadNetworkDelaysThePaymentOfARequestOnlyBriefly`, `TestALiarCannotUseUpTheTimeForAskingAboutARequest`, and the transcript "So does the payment of a plain request".
