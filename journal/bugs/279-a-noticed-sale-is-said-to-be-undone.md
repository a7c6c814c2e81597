Status: fixed

Found by: the model that attacked the fixes of 270 to 274, at 37352486.

# 279: The till said "nothing was done" of a sale that was paid

**How it showed.** A till with signal noticed a confirmed payment, and the write that counts it was over the browser's quota. The screen said that nothing was done, and to try again.
A seller who did so made a new request, which the customer's device would pay.

**Cause.** The fix of [271](271-counted-is-pushed-out.md) showed the general words for a failed write, which are about the write and not the sale.

**Fix.** Whatever the failure, the screen says that the amount has arrived, that they must not pay again, and to count it once even if its receipt is shown.

**Test.** `TestLong_ANoticedSaleThatCannotBeNotedIsSaidToHaveArrived`.

**Cost.** None.

**Tester.** The finder's script was run again in Chromium against seven nodes, at the edge of the storage quota. Of 11 sales, 5 were called good, 3 had no verdict within the script's wait, and 3 said that the payment had arrived and must not be paid again; none said that nothing was done. With the fix taken out, its test fails in both languages on the old words.
