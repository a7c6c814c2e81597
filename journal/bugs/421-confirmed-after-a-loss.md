Status: fixed

Found by: the review of 13a9591.

# 421: After an accepted loss, devices went on saying "confirmed"

**How it showed.** A till called 40.00 confirmed that its account no longer had, and had thrown the receipt away. A stranded payer listed 100.00 as confirmed.
A till offered a refund a second time, and turned away an honest device that had been given a lost cheat's number.

**Cause.** Only the log's tip and the statement were put right after a loss, and the statement was then fetched only from its old height.

**Fix.** One rule, applied when the device follows the handover that accepts a loss, however it comes by it: all that it was told is in doubt.

- Its own confirmed spends become saved until it has asked about each.
- Its paid receipts become pending, as `confirmed_before_loss`. It keeps each hand-in for as long as it keeps the receipt, so it hands in those that were lost. One that is paid again is not reported as a new sale.
- Its list of barred devices is a reason for doubt, and not for refusal, until the next update replaces it.
- It ignores the old statement, and the same sync fetches the new one from the start.

**Tests.** `TestATillAsksAgainAboutReceiptsThatWereConfirmedInLostBlocks`, `TestAfterALossATillHandsInAgainWhatWasLostAndReportsNoSaleTwice`, `TestAStrandedDeviceDoesNotCallItsLostPaymentsConfirmed`,
`TestATillDoesNotTurnAwayAnHonestDeviceThatHasALostCheatsNumber`, `TestATillRemembersARefundThatALossDidNotTouch`, `TestAWalletThatHearsOfALossWithNoSignalCallsNothingConfirmed`.

**Tests whose demands changed.** `TestReceiptsAreListedOldestFirstUntilTheySettleAndSettleOnce` demanded that a paid receipt's hand-in be dropped, and now that it be kept.
The review's test of a stranded device first fills its history, because since [401](401-forgotten-payments.md) it would otherwise keep its whole log, and not be stranded.

**Cost.** A till keeps each paid receipt's hand-in for a grant's lifetime: a key, a signature and the sealed tail. [463](463-kept-hand-ins-fill-memory.md) measures that, and bounds it. After a loss, each till asks again about all of those.

**Second reader.** Without the doubt and the fresh statement, the three tests that were run, of a paid receipt, a cheat's number and a refund, fail. The two changed tests are as strict. The kept hand-ins could fill a busy till's memory, which is [463](463-kept-hand-ins-fill-memory.md).
