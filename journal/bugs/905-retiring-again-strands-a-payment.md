Status: fixed

Found by: the tester who attacked the fixes of 893 to 896, at 37352486.

# 905: Retiring again after a loss left a payment unpayable

**How it showed.** A phone won a grant, paid 70.00 and retired, all in blocks that were lost. It was retired again. From then on its syncs failed with `ahead`, and the shop was never paid. A retirement that a loss overtook, between its report and its order, ended in the same way.

**Cause.** The ledger gives a lost grant back only to a request, and never to a lost device. Retiring sent no request, excused `ahead` since the device had itself down as retired, and then reported it lost.

**Fix.** If the ledger does not have the device as lost, it syncs first, and fails with `ahead` while the account lacks the credit. The order that reports it lost is not given after a loss since the retirement began.

**Tests.** `TestAPhoneThatIsRetiredAgainAfterALossHasItsPaymentsConfirmedFirst` and `TestARetirementThatALossOvertakesStrandsNoPayment`.

**Cost.** Such a device cannot retire until the account has the credit. Its member can still report it lost.

**What failed on the way.** Our first version had every device sync after a loss. That changed what `TestADroppedDeviceGoesOnOnceItsOrderIsGivenAgain` demands, and failed if the credit came only later.
