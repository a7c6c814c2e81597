Status: fixed

Found by: a tester, at 0442c302.

# 4444: A paused `pay` outlived its pledge

**How it showed.** `pay` was paused while the answer to its pledge was on its way. Over two minutes later a sync ended the pledge, and another device paid. The first then went on, and paid too. By reading, the bug is also on e5629717.

**Cause.** A yes was good at any age. So was a finding of no signal.

**Fix.** Either lasts a minute, which is half of the time after which a sync can end a pledge. The transaction that saves the payment checks that, by both the monotonic clock and the date. If it has lapsed, the device asks again.

**Test.** `TestAPaymentThatIsHeldUpUntilItsPledgeHasEndedAsksAgain` and `TestAnOldFindingOfNoSignalIsMadeAgain`, in `member`.
