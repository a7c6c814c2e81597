Status: fixed

Found by: a model, as second reader of the fix of 463, by reading; a model that held the documents' promises against the code then showed it.

# 476: After an accepted loss, a receipt whose hand-in was dropped waited for its payer

**How it showed.** A busy till has had two sales confirmed, of 4.00 and then 2.00, and the stewards accept the loss of those blocks. Neither payer returns. The till handed the newer one in again, and was paid 2.00.
The older one stayed pending, and its message said that handing it in would settle it, though the till had nothing left to hand in.

**Cause.** The fix of [463](463-kept-hand-ins-fill-memory.md) kept only the newest 32 MiB of the hand-ins of paid receipts, which is some 70,000 sales. The message was the same for every pending receipt.

**Fix.** That bound is gone. Once the hand-ins of paid receipts come to 256 KiB, they move to a page of the shelf, and each receipt keeps only its page's number.
The page is durable before the record names it, and is written over only when no receipt does. The history's pages were not used, since a member may delete those, and a loss starts them afresh.
After a loss, the hand-ins are fetched one at a time, for each batch. A receipt whose page is damaged or gone says that it needs its payer, in `payments` and in the wallet, and the page is tried again at each sync.
Any other receipt that is pending after a loss no longer promises that handing it in is enough, since its payer's earlier entries may be lost too.

**Tests.** `TestAfterALossABusyTillCanHandInEveryReceiptAgain`, `TestATillThatDiesWhileItShelvesHandInsLosesNone`, `TestAShelfThatCannotBeWrittenStopsNoSaleAndLosesNoHandIn`, `TestAReceiptWhoseHandInIsLostSaysThatItNeedsItsPayer`,
`TestAfterALossATillHandsInFromItsFolderAndWaitsForPayersOnlyIfThatIsDamaged`, `TestAfterALossABusyWalletHandsInItsOldSales`, `TestLong_ATillKeepsEveryHandInOfAPaidReceiptButNotInItsRecord`.
With pages never read back, each of the short ones failed.

**Tests whose demands changed.**

- The long test was `TestLong_ATillKeepsOnlyTheNewestHandInsOfPaidReceipts`. Its sales are the same. It demanded 32 MiB of hand-ins, and that the oldest sale wait for its payer. It now demands every hand-in, a record of under 2 MiB, and that all sales be paid with no payer's help.
- `TestAfterALossABusyTillCanHandInEveryReceiptAgain` set the count of kept bytes to that bound. It now fills three pages with real sales.
- `TestWhatALaterBuildStoredIsNeitherUsedNorCalledDamage` took the next free kind of part for an unknown one, and now takes 255.

**On the way.** With every hand-in kept, the long test still left sales pending until [640](640-every-receipt-handed-in-by-itself.md) was fixed.

**Cost.** Disk for a grant's lifetime of hand-ins, which by the table in 463 is 60 to 430 MiB for 280,000 sales. Free pages are used again, but not deleted. Each hand-in that is fetched reads a whole page.
The record has a new kind of part, which an older build refuses. The receipts themselves are still in memory for a grant's lifetime.

**Second reader.** In `TestLong_AfterALossALockedWalletHandsInASaleThatHadSettled`, Chromium stores a page encrypted, is locked and killed, and hands a sale in from that page after a loss. It fails if pages are never read back.
A page that did not fit filled the disk ([480](480-a-page-that-does-not-fit-fills-the-disk.md)). The three changed tests are as strict. Under the race detector on a crowded machine, the long one's slowest sync took under a second of its minute.
