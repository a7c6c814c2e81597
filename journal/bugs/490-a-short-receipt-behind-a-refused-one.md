Status: fixed

Found by: the model that wrote the fix of 488.

# 490: A short receipt that was called good waited for ever if the one before it was refused

**How it showed.** A till called a long receipt good. The same device then showed another without its stretches, which was called good too, since its tail reached the first.
The first one's stretch proved a fork, so it was refused and the payer was barred. The second stayed listed as waiting, with no word of why. Its whole text did not help.

**Cause.** The till cannot see whether two receipts are of one log, so the first proves nothing for the second. Its hand-in gets `gap`, which decides nothing, and the till threw that verdict away. So it did with `no_credit`, `ahead`, a fork whose payer was not barred yet, and the nodes' refusals.
A pending receipt went on saying that handing it in would settle it. And the whole text completed only a pending receipt, and only if the till had not heard of its payer's bar.

**Fix.** A receipt that lacks its stretches is pending, as `needs_payer`, whatever else the till holds, unless the history shows it paid. So the seller is told at once that it may never settle.
Whenever a sync has tried all that it can and a receipt is still open, the till keeps the reason, as [`waits`](../../docs/money.md#a-receipt). `payments`, a second showing and the wallet say why, and what to do.
The whole text completes a receipt whose payer is barred too, and any that got `gap`. The next sync then decides it.

The till does not refuse the short receipt by itself, since it cannot open a tail. The receipt may be of the log that the ledger has, and is then paid if its payer syncs, barred or not.
If the cheat gives neither a sync nor the text, it stays pending, as [any receipt does whose stretches are withheld](405-receipt-that-cannot-settle-called-good.md). The stewards can make it good by its claim number.

**Tests.** `TestAShortReceiptThatWasCalledGoodIsDecidedThoughItsEarlierOneIsRefused` demands that a sync alone decide all that was called good, for both logs. It no longer demands that the short receipt be called good.
`TestAShortReceiptBehindARefusedOneIsDecidedByItsWholeText` demands the reason and the way on, and then that nothing waits, with the text before or after the sync.
`TestEveryReceiptThatHandingInLeavesOpenSaysWhy`, `TestReceiptsThatArePutOffSayWhyToo`, `TestNoReceiptVouchesForAShortOne` and `TestTheWalletSaysWhyAReceiptWaits`.
`TestLong_AReceiptThatOutgrowsQRCodesSettlesAsText` now also demands the reason from `payments`.

**Cost.** A new kind of part in a device's record, written only when a reason changes, and the JSON key `waits`.
A regular whose receipts have outgrown QR codes must pass on the text of each for it to be called good. Before, each short one was good with a warning.

**Second reader.** The first fix only explained the wait, and its test had come to rely on the cheat's text. Without that, the receipt was still called good and never decided, so the rule that called it good was removed, and the test demands that again.
The test with the command line only gained a demand. Found: [790](790-a-receipt-that-waits-kept-its-till-from-retiring.md).

**Second reader.** With the old rule put back, the two tests that demand the new one failed. The first test once demanded that nothing wait. It now lets a pending receipt wait, as [SECURITY.md](../../SECURITY.md) says that one may.
We measured which honest receipts lost "good". A payer with no signal showed one till every hundredth payment, as QR codes would. The first that did not fit was at 1,700 payments since its sync with references of 32 bytes, at 3,400 with 12, and at 19,000 with none.
All before it were good under both rules. It and the next nine were good before, and are pending now. At a till that the payer had not paid within 501 payments, they were pending already.
The lab, the stories and the outside check show only whole receipts. The wallet's words for this doubt were wrong: [831](831-the-wallet-gave-the-wrong-doubt-for-a-short-receipt.md).
