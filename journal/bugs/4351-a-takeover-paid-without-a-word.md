Status: fixed

Found by: a tester, at e5629717.

# 4351: The sync that took over a standing order paid it without a word

**How it showed.** After `standing resume`, the next sync paid 450.00 that had been missed. Neither it nor any later sync had `standing_paid`, so the member might have paid that by hand too.

**Cause.** A sync lists the payments that it noted as due beforehand. It passed over an order that was not yet the device's own, and the order became so in that very sync.

**Fix.** A sync also notes what is due on the orders that it is about to take over. If another device wins one, nothing is paid, so nothing is listed.

**Test.** `TestTheSyncThatTakesAnOrderOverListsWhatItPays`.

**Cost.** None.
