Status: fixed

Found by: a tester, at 0442c302.

# 4442: A lost device's pledge was never looked at

**How it showed.** A phone pledged, paid and lost its signal. Once it had been reported lost, the account's only other device paid the same link with no warning. The bug is also on e5629717.

**Cause.** A device pledged only if another could still pay, but the ledger keeps a lost device's pledges for a grant's lifetime.

**Fix.** Lost devices count too.

**Cost.** An account that has lost a device makes a pledge for each request from then on, which takes one more block.

**Test.** `TestALostDevicesPledgeStillHoldsItsRequest`, in `member`.
