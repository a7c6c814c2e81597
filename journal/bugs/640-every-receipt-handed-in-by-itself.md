Status: fixed

Found by: CI.

# 640: A till handed in each of a payer's receipts by itself, and ran out of time and of the payer's budget

**How it showed.** In CI, under the race detector, the sync after an accepted loss in `TestLong_ATillKeepsOnlyTheNewestHandInsOfPaidReceipts` did not end within its minute. The fix of [476](476-a-dropped-hand-in-after-a-loss.md) has since renamed that test.
On two cores of a busy machine it passed for us, in 251 s. A profile showed the time in single hand-ins, where a few batches should have done.

**Cause.** Four things.

- A batch took a payer's last receipt to carry the 500 entries before it. But a tail goes back only to its grant, and after a loss a regular's receipts are from many grants. The batch met a gap.
- Then each receipt went by itself, with all the earlier ones in its tail: some 2,500 commands and 32 MiB in that test. So did all those of a lost device, and those in a batch that one lying node dropped.
  Each is charged to the payer's budget of 2 MiB, which comes back at 32 bytes a second. Of 130 long receipts, 122 were paid.
- Receipts behind a gap were all sent again at every sync, and before those of later payers. On a slow link those would never have had their turn.
- The command line counted its timeout from the last confirmation, so batches that were answered did not count as progress. The wallet gave a whole sync two minutes.

**Fix.**

- The client reads in each hand-in how far back its tail goes, and sends the fewest that carry the rest. It does that too before it sends a payer's receipts by themselves, if there are more than four.
- What the batches leave open comes after all of them. Once 64 KiB of one payer's receipts have met a gap, the others behind that gap wait for a later sync.
- The command line and the wallet count from the last confirmation or answer.
- The tests' ledger no longer reads a whole run for each spend that it is asked about.

The long test, unchanged, then took 149 s on two cores of the same machine, nearly all of it to make its receipts. No confirmation of a single hand-in is among the costs in its profile.

**Tests.** These fail without the fix: `TestAfterALossOneHandInForEachGrantSettlesARegularsReceipts`, `TestReceiptsBeyondTheirGrantsReachAreHandedInWithNoGapBetween`,
`TestManyReceiptsOfOnePayerSettleAtOnceWithoutABatch` and `TestReceiptsBehindAGapDoNotUseUpASlowLink`.
`TestASyncSaysThatItMakesProgressAfterEachBatch` and `TestAJobGoesOnForAsLongAsTheCommitteeAnswers` hold the new way of counting time.

**Cost.** A cheat's bad tail that lies behind 64 KiB of its other receipts, and behind the same gap, is not found out until that gap is filled. The receipt stays pending meanwhile.
A wallet's sync can last over two minutes if it is being answered. No format changed.

**Second reader.** With the carriers, the putting off and the word of progress taken out, the five tests of the client fail. In 150 random histories of long logs, lost blocks and a node that drops batches, one sync left no receipt that a hand-in could have settled. Found: [660](660-a-timeout-called-a-payment-off.md), [661](661-refused-hand-ins-were-no-progress.md) and [662](662-a-receipt-made-during-a-sync.md).
