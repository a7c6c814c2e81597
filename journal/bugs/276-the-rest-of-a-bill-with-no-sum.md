Status: fixed

Found by: the model that attacked the fix of 274, at 37352486.

# 276: On a full disk, the rest of a bill was called good though its first part was in doubt

**How it showed.** A part of 49.00 was pending. The last 1.00 was paid, and the disk filled just after its receipt was kept. The till called it good, with no word of the 49.00, in 20 of 80 runs.

**Cause.** The fix of [274](274-a-part-is-called-good-on-a-full-disk.md) spared a payment of exactly what was asked, and for a rest that is not the whole bill.

**Fix.** The device says, as it keeps a receipt, whether it has another for the same bill. Only one that has none is spared.

**Tests.** `TestTheRestOfABillNeverPassesForTheWholeSaleThoughTheTillsDiskFills`.

**Cost.** One more pass over the kept receipts for each that answers a request.

**Tester.** With the finder's script, no receipt for a rest passed without a warning: none of 80 on a really full disk, none of 6 with one write failing, and in Chromium a failed fsync gave "Not checked yet" (one run). The test fails without the fix, and no existing test was changed. By reading only, the fix looks at kept receipts alone, so a rest is still spared if the till knows the earlier part only from its history or its shelf.
