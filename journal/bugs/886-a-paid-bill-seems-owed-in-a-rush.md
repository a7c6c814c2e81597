Status: fixed

Found by: the model that attacked the fixes of 292 and 293, at 5ceb95e7.

# 886: In a rush, `payments` called a paid bill owed, with no mark

**How it showed.** A till took a receipt for 60.00 of 100.00, and another device paid the rest with signal. The till synced during a rush. `payments` then said "Still owed", as if it were up to date.

**Cause.** A routine sync in a rush leaves out the newest payments. The history notes that, but only the wallet said so.

**Fix.** `payments` says "Partly synced", and how to fetch the rest. Its JSON has `behind`.

**Test.** `TestPaymentsSaysWhenTheNewestMayBeMissing`. It sets the history's note itself, and makes no rush.

**Cost.** None.

**Tester.** A tester ran a real rush of 24 accounts on seven nodes at e4696499. In the one round of two in which `payments` called a paid bill owed, it also said "Partly synced" and its JSON had `behind`. `sync --hand-in` cleared both while the rush went on, and there was no mark without a rush. The test fails with the fix taken out.
