Status: fixed

Found by: a model that held the documents' promises against the code.

# 475: A payee could not settle a receipt that was over 500 entries past its grant

**How it showed.** An honest device made 501 payments with no signal, paid a shop 20.00, and was never heard of again. The shop handed the receipt in, and was not paid.
[The board is promised](../../docs/for-the-board.md#the-promises) that either side's signal is enough. The till kept the receipt as pending, but said that handing it in would settle it.

**Cause.** The ledger confirms a log only in order, and a receipt carried only the last 500 entries before its own.

**Fix.** A receipt carries every entry since its grant. Those before the tail go in [stretches](../../docs/protocol.md#stretches) of 501. Each is an ordinary hand-in that shows no spend, so the ledger's rules are as they were,
and the payee learns of no other sale. The till checks that they are all there and signed. Whatever they hold then confirms entries, or bars the payer, so the receipt is called good. The grant bounds their number, since each entry spends at least 0.01.

No fixed bound on a receipt is possible. A history with no gaps needs every earlier entry, a payer who is gone cannot give them later, and a device may not be stopped from spending its grant.
So a receipt can outgrow QR codes, which hold 64 KB: by the sizes of entries, that is some 1,500 payments with the longest references, and several times as many with short ones.
The codes then have it without its stretches, and the payer is told to pass on the text too. The till keeps the short form as pending, and says that it may never settle without the payer or the whole text. Receiving that text completes it.

**Tests.** `TestAPayeesSignalIsEnoughHoweverLongThePayerHadNone`, now with up to 4,000 payments; `TestAWholeReceiptIsGoodAndSettlesWhateverTheLedgerHasOfItsLog`, `TestAReceiptMayBeAsLongAsItsGrantAllows`,
`TestAReceiptShownShortSaysWhatItLacksAndTheWholeTextCompletesIt`, `TestARegularsEarlierEntriesAreSentOnce`, `TestACheatsStretchesProveItsCheating`, `TestNobodyCanAlterOrMisuseAReceiptsStretches`,
and `TestLong_AReceiptThatOutgrowsQRCodesSettlesAsText`, with 22,000 payments, the command line and real nodes. The lab and its market no longer excuse such a receipt.

These needed a receipt that leaves a gap, and now strip its stretches to get one, with the same demands: `TestAReceiptWithoutItsStretchesWaitsForTheGapToBeFilled` (renamed), `TestARealReceiptFromAnUnknownCommitteeWaitsForTheEntriesBeforeIt`,
`TestAPayeeWithBothSidesOfAForkBeyondAGapHasThePayerBarred`, `TestAForkBeyondAGapIsKeptUntilItsPayerIsBarred`, `TestReceiptsBehindAGapDoNotUseUpASlowLink`, `TestOutsideARushAPayeeThatStillWaitsComesBackSoon` and `TestAPayeeIsWarnedOfAReceiptThatCannotSettleByItself`.

**Cost.** The formats of a hand-in and of a long receipt. Past 501 entries a receipt keeps growing, and takes longer to make, scan and keep; handing it in takes one more round for each stretch.
A till keeps the stretches of each receipt ([488](488-a-regulars-later-receipt-lost-its-stretches.md)). Beyond the 2 MiB that the ledger takes of a device's hand-ins at once, the rest waits for that budget.

**Second reader.** The first test fails if receipts lose their stretches. By reading, no stretch frames an honest payer or is confirmed twice, and a device keeps its log back to its grant. Found: [392](392-a-long-receipts-cheat-is-not-named.md), [486](486-stretches-were-always-sent-from-the-first.md) and [487](487-a-forgerys-stretches-were-kept-for-good.md).
Six of the seven gap tests were as strict. `TestAForkBeyondAGapIsKeptUntilItsPayerIsBarred` had lost its gap, since the edit meant for it had gone into the test above; that is mended.

**Second reader.** Chromium shows the wallet's warning under the code of a receipt that is 2,004 entries past its grant, in both languages. The receipt was made outside that wallet: see `TestLong_TheWalletWarnsOfAListThatItCannotReadAndOfACodeThatLacksPartOfItsReceipt`.
