Status: fixed

Found by: the model that attacked the fixes of 893 to 896, at 37352486.

# 905: Retiring again after a loss left a payment unpayable

**How it showed.** A phone won a grant, paid 70.00 and retired, all in blocks that were lost. It was retired again. From then on its syncs failed with `ahead`, and the shop was never paid. A retirement that a loss overtook, between its report and its order, ended in the same way.

**Cause.** The ledger gives a lost grant back only to a request, and never to a lost device. Retiring sent no request, excused `ahead` since the device had itself down as retired, and then reported it lost.

**Fix.** If the ledger does not have the device as lost, it syncs first, and fails with `ahead` while the account lacks the credit. The order that reports it lost is not given after a loss since the retirement began.

**Tests.** `TestAPhoneThatIsRetiredAgainAfterALossHasItsPaymentsConfirmedFirst` and `TestARetirementThatALossOvertakesStrandsNoPayment`.

**Cost.** Such a device cannot retire until the account has the credit. Its member can still report it lost.

**What failed on the way.** Our first version had every device sync after a loss. That changed what `TestADroppedDeviceGoesOnOnceItsOrderIsGivenAgain` demands, and failed if the credit came only later.

**Tester.** Its finder ran the script again on seven real nodes at 33752362, and the payment was confirmed. In 28 more trials (seed 9040003), with a retirement paused at a random answer or finished before the loss, and then run again, every payment and sale was in the end paid once. A device that its member reports lost before it has synced still leaves its payment unpaid ([907](907-reported-lost-after-a-loss.md)).

**Tester.** 
On real nodes the finder's script now pays the shop, as did a phone that had been replaced in the lost blocks, had three payments, kept receipts of its own, or was retired with `--anyway`; with too low a limit it failed with `ahead`, and paid once the limit was raised. Of 16 retirements of phones and tills that a loss followed, 9 of them paused part way, every payment was confirmed in the end. Both tests fail without the fix. The same harm remains for a phone whose folder is moved, or that is replaced after the loss, before it has synced (bug 873).
