Status: fixed

Found by: a second reading of the fixes of 407 and 421.

# 463: The hand-ins of paid receipts filled a busy till's memory

**How it showed.** The fix of [421](421-confirmed-after-a-loss.md) kept each paid receipt's hand-in for a grant's lifetime, in the record that every command reads whole. We made records of 280,000 paid receipts, which is 14 days of 20,000 sales, and opened them:

| Each payer's entries since its grant | One hand-in | The record | Memory once open, besides the record |
|---|---|---|---|
| No hand-ins kept, as before 421 | | 31 MiB | 103 MiB |
| 1 | 224 bytes | 91 MiB | 162 MiB |
| 10 | 482 bytes | 160 MiB | 239 MiB |
| 50 | 1,602 bytes | 459 MiB | 581 MiB |

That is the harm of [407](407-whole-history-in-memory.md) again, whose test has a long history but few receipts.

**Fix.** A device keeps at most 32 MiB of such hand-ins, and drops those of the receipts that were paid longest ago. After an accepted loss it still asks about every receipt.
One that was lost, and whose hand-in is gone, stays pending until its payer's device hands its log over again.

The fix of [476](476-a-dropped-hand-in-after-a-loss.md) has since replaced that bound and its cost: the hand-ins move to disk, and none is dropped.

**Test.** `TestLong_ATillKeepsEveryHandInOfAPaidReceiptButNotInItsRecord`, as it is now called.

**Cost.** Until then, a till could itself hand in again only its last 70,000 or so paid sales, at 482 bytes each, and fewer if payers' tails are long. That is 14 days of 5,000 sales, or three and a half of 20,000.

**Second reader.** Without the bound its test fails. Read, and not run: a receipt whose hand-in is gone stays pending for good if its payer never syncs again, though its message still says that handing it in will settle it. That has since been run, and is [476](476-a-dropped-hand-in-after-a-loss.md).
