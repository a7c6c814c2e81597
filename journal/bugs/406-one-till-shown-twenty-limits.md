Status: fixed

Found by: the review of 13a9591.

# 406: With backups alone, a cheat shows one till twenty limits

**How it showed.** A backup paid a till, the original paid its own account under the same number and synced, and so on. The till called 2,000.00 good, on a limit of 100.00.

**Cause.** The ledger bounded only credit that was given back. It cannot bound credit that is paid away and comes back, since an accomplice can do that as well as the cheat's own account.

**Fix.** The till keeps the bound, in `device/exposure.go`. Of its unsettled receipts, it calls good no more than the grant for one device and tip, which no honest payer passes, and no more than five of the largest grant for one account. The rest are pending, as `much_unconfirmed`.

**Tests.** `TestACheatWhoPaysItselfHasNoMoreToShowATillThanFiveLimits`, `TestOneGrantIsGoodAtATillOnlyOnce`, `TestARegularIsTrustedAgainOnceTheTillHasSynced`.
The first has a case of devices that give back and retire. It replaces two tests of the ledger's rule, which went: `TestRetiringCopiesGivesTillsNoMoreToTakeThanFiveDevicesWould` and `TestALongerClaimWindowFreesNoMoreOfTheGrantsThatWereGivenBack`.

**Cost.** A regular who spends more than five of their largest grant at a till that has not synced meanwhile is pending there, and is paid as before. A kept receipt takes 16 bytes more.
We counted the tills' verdicts in `tallyline-lab trade`, where every payer is honest. On three made-up traces, of 3,000 members and twice 12,500, all 114,473 receipts were called good. The fix only adds doubts, so it was the same before.
In one run of the lab's market, whose devices make hundreds of payments at a time, 64 of 1,328 receipts were pending as `needs_payer`, and none as `much_unconfirmed`.

**Second reader.** Its test fails without the bound, in all three cases. We read how the till counts across a restart, a settlement and a loss, and found no way past it.
