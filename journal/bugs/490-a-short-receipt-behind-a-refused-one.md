Status: fixed

# 490: A short receipt that was called good waited for ever if the one before it was refused

**How it showed.** A till called a long receipt good. The same device then showed another without its stretches, which was called good too, since its tail reached the first.
The first one's stretch proved a fork, so it was refused and the payer was barred. The second stayed listed as waiting, with no word of why. Its whole text did not help.

**Cause.** Its hand-in gets `gap`, which decides nothing, and the till threw that verdict away. So it did with `no_credit`, `ahead`, a fork whose payer was not barred yet, and the nodes' refusals.
A pending receipt went on saying that handing it in would settle it. And the whole text completed only a pending receipt, and only if the till had not heard of its payer's bar.

**Fix.** Whenever a sync has tried all that it can and a receipt is still open, the till keeps the reason, as [`waits`](../../docs/money.md#a-receipt). `payments`, a second showing and the wallet say why, and what to do.
The whole text completes a receipt that was called good, one whose payer is barred, and any that got `gap`. The next sync then decides it. A receipt that got `gap` vouches for no later short one.

The till does not refuse the short receipt by itself, since it cannot open a tail. The receipt may be of the log that the ledger has, and is then paid if its payer syncs, barred or not.
Nor does it turn pending: an honest payer's can get `gap` too, after a loss. If the cheat gives neither a sync nor the text, the stewards can make it good by its claim number. It then stays among those that wait.

**Tests.** `TestAShortReceiptThatWasCalledGoodIsDecidedThoughItsEarlierOneIsRefused` demanded that a sync alone decide it, which would be a guess. It now demands the reason and the way on, and then that nothing waits, for both logs, and with the text before or after the sync.
`TestEveryReceiptThatHandingInLeavesOpenSaysWhy`, `TestReceiptsThatArePutOffSayWhyToo`, `TestAReceiptBehindAGapVouchesForNoOther` and `TestTheWalletSaysWhyAReceiptWaits`.
`TestLong_AReceiptThatOutgrowsQRCodesSettlesAsText` now also demands the reason from `payments`.

**Cost.** A new kind of part in a device's record, written only when a reason changes, and the JSON key `waits`.
