Status: fixed

Found by: a model that tested the core.

# 2901: After an accepted loss, paying one request left the device with no grant

**How it showed.** A member paid 5.00 with signal, was told that 95.00 was left, and could then pay nothing until the next sync. Release 2.0.0 did not do this.

**Cause.** The fix of [2426](2426-a-device-that-knows-of-no-other.md) has such a payment confirmed without a refill. The answer told the device of the loss, so it dropped its grant, and only a sync asks for that again. An exchange that only reads or settles receipts did the same.

**Fix.** Both now ask for a refill if that answer has taken a grant. A model that tested this found that the 1.3 s at a counter cut that request off on a slow link. So a device that knows of a loss allows it six seconds.

**Cost.** One more request after a loss. If signal ends between the two requests, the device has no grant, which is part of [2902](2902-a-loss-ends-a-grant-that-it-did-not-take.md).

**Tests.** `TestADeviceThatLearnsOfALossWithoutAskingForCreditWinsItsGrantAgain` and `TestAPayersHurryDoesNotCutOffTheRefillAfterALoss`, in `member`.
