Status: open

Found by: the tester who attacked the fixes of 277 and 993, at ad587433.

# 994: After a loss, a thief can keep a lost phone's payees from being paid

This is what is left of [907](907-reported-lost-after-a-loss.md). Nobody is paid wrongly.

**How it shows.** A phone pays a shop 70.00 from a grant that an accepted loss takes, and is stolen and reported. The shop hands in. The thief signs another payment with that number, so the device is barred, and the stewards' honour is refused.

**What was tried.** The first fix of 907 honoured a barred device's spends too. That paid this shop, and paid the thief when the thief came first ([993](993-an-honour-pays-the-thief.md)), which is worse. The ledger cannot tell which side of the fork waits.

**What could close it.** An order that names the head of the spends that it honours. That changes what is signed, and has not been built.

**Until then.** The member pays again. The stewards can also try `cooperative make-good`, which we have not run for this case.

**Test.** `TestAThiefsForkDoesNotStopTheHonourOfWhatWaitedFirst` in `client`, expected to fail.
