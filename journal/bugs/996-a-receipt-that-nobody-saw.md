Status: fixed

Found by: the model that attacked the fix of 994, at a8dc90d7.

# 996: A payment whose receipt nobody saw made a lost phone's later sales unpayable

**How it showed.** A phone paid 5.00 by account number, and showed nobody the receipt. Then it paid a shop 70.00. An accepted loss took both and their grant, and the phone was reported lost. The shop handed in, and 75.00 waited, but every honour was `not_owed` (2 of 2). There was no thief.

**Cause.** The attempt at [994](994-a-thief-vetoes-an-honour.md) needed a claim number for every entry from the tip on, and only a till that was shown the receipt has one.

**Fix.** That attempt is undone. The stewards honour what waits by its first number and its sum, as before.

**Tests.** `TestAPaymentWhoseReceiptNobodySawIsHonouredWithTheSalesAfterIt` in `client`.

**Cost.** 994 is open again. The order and the checkpoint go back to their earlier formats, and so do the vectors and the frozen data.

**What failed on the way.** Nothing else was built. Letting a named sale vouch for those before it would have left [997](997-wrong-answers-after-a-named-honour.md).

**Tester.** At 5ceb95e7 a second reader reran the finder's case on seven real nodes: one honour of 75.00 paid both the unseen 5.00 and the shop's 70.00 (2 of 2), and the member's own honour was refused. The test fails with `not_owed` on the tree before the revert. A comparison with the tree before a8dc90d7, and a search of the documents, found nothing of that commit left but its history in the journal.
