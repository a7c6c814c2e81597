Status: fixed

Found by: the review of 13a9591.

# 309: A retired phone's key takes the grant that it gave back

**How it showed.** A phone gave back 1,000.00 and was retired, with a cap of 0 and its account paused. 27 days later its key took all of it.

**Cause.** A grant that was given back backed spends until its claim window ended, whatever was ordered, because a backup may give back what its original has spent.
The ledger sees the same commands in both cases, so no deadline can serve both this bug and [420](420-late-spend-never-paid.md).

**Fix.** One rule, with no deadline: a key draws on what it gave back only while it could win that credit by a sync. If the device is lost, the account is paused or suspended, or the cap is reached, the spend waits as `owed`.
No credit is withheld for a lost device's. Two things let such a spend through:

- The new order `honour`, by the recovery key or the stewards, for at most what is waiting then. Waiting spends have fixed places in the log, so no other can take the money.
- A device that knows it is a copy says so in its release. It cannot speak for its original, so that grant stays payable, just as a lost device's hold does. The view shows it as `given_back`.

**What failed on the way.** With the rule alone, 9 of the 200 stories ended with a payee unpaid. Retiring is the usual way on for a drowned phone's backup, and it reports the device lost.

**Tests.** `TestAKeyThatAnOrderHasStoppedDrawsNothingOfWhatItGaveBack`, `TestHonouringPaysTheSpendsThatWaitedAndNoOthers`, `TestAKnownCopyCannotSpeakForItsOriginal`, `TestAKnownCopyThatRetiresLeavesNoPayeeWaiting`.

These held the old rule, and now hold the new:

- `TestNoOrderOfBackupsThievesAndOrdersBreaksTheRuleOfGivingBack` has the new rule as its model, and `TestEachRowOfASpendsTable` has two more rows.
- `TestABackupThatGivesItsGrantUpVoidsNoReceiptOfItsOriginal` waits six weeks, and honours the spend where the device is lost. So does the transcript of a closed account's waiting spend, without the wait.
- `TestALostDevicesSyncIsFutileOnlyIfItCanMoveNoMoney` honours first. `TestCreditIsKeptForAWaitingSpendOnlyUntilItIsConfirmed` and one transcript get `no_credit` where they got `ahead`.
- Three tests of the deadline went: `TestEachReleasedGrantHasItsOwnTime`, `TestASpendThatCameInTimeIsOwedForAsLongAsItIsShownWhateverIsOrdered` and `TestAReleaseEndsWithItsClaimWindowAndTheStewardsSeeWhoOwes`.
- The stories let a stopped key's spend wait. At their end the stewards honour all that is owed, and neither an order nor lateness excuses anything. A lost device that was never copied must have nothing left to draw.

**Cost.** If a backup that does not know what it is gives a grant back, and the device is then lost or retired, its payees wait until somebody honours them. The console and the command line give that order.
A new order, a new flag in a sync, and the checkpoint's format.

**Second reader.** With the rule taken out, its test fails. A thief with a phone gains no more by `copy` than a hold gives, but one with the recovery key did ([370](370-a-thiefs-old-devices-draw-for-ever.md)), and the console could not honour ([372](372-no-honouring-in-the-console.md)). The rewritten tests and the stories ask as much of the new rule as they did of the old; until a story's end, any cap excuses a wait.
