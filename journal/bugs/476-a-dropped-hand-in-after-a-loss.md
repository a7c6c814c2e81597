Status: open

# 476: After an accepted loss, a receipt whose hand-in was dropped waits for its payer

**How it shows.** A busy till has had two sales confirmed, of 4.00 and then 2.00, and the stewards accept the loss of those blocks. Neither payer returns. The till hands the newer one in again, and is paid 2.00.
The older one stays pending, and its message says that handing it in will settle it, though the till has nothing left to hand in.

**Cause.** The fix of [463](463-kept-hand-ins-fill-memory.md) keeps only the newest 32 MiB of the hand-ins of paid receipts, which is some 70,000 sales. Only the payer's log has the rest. The message is the same for every pending receipt.

**What is left to try.** No fix was tried. Keep the older hand-ins on disk, outside the record that every command reads, and fetch them after a loss. A receipt with no hand-in should also say that it needs its payer.
`TestLong_ATillKeepsOnlyTheNewestHandInsOfPaidReceipts` expects such a receipt to be pending, and would have to change.

**Tests.** `TestAfterALossABusyTillCanHandInEveryReceiptAgain`, which is expected to fail. To be quick, it sets the till's count of kept bytes, and marks the two sales as paid itself. The long test above gets there by real sales.
