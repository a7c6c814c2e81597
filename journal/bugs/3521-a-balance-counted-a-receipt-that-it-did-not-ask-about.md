Status: fixed

Found by: a model that had not written the code, by reading and then two tests.

# 3521: A balance could count a receipt that was still shown as arriving

**How it showed.** A shop had two receipts of 1.00 from a regular, far apart in a long log. The stretches of the second confirmed the first, and signal was then lost. Until its next sync the shop showed 3.10, as balance and arriving, where it had earned 2.10.
The same happened if one round left a receipt open, its payer synced before the last round, and signal was lost after that.

**Cause.** The device kept the balance of an update that had not asked about every open receipt. A stretch's update asks about none, and a round asked only about those that had yet to be handed in.

**Fix.** A stretch's balance is not kept. A round also asks about the receipts that earlier rounds left open, and its balance is kept only if it had room to ask about all.

**What remains.** This was only read. The read after a second refill asks about no receipt, and only the last page of a very long list brings the balance. A receipt that others hand in at just that moment is counted twice until the next sync. The case of the last page is [bug 4364](4364-counted-twice-between-two-pages.md).

**Tests.** `TestAVisitThatEndsAmongStretchesCountsNoReceiptThatIsShownAsArriving` and `TestAReceiptThatAnEarlierRoundLeftOpenIsNotCountedTwice`, in `client`.
