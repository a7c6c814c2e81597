Status: fixed

Found by: the model that attacked the fixes of 277 and 993, at ad587433.

# 994: After a loss, a thief can keep a lost phone's payees from being paid

This is what is left of [907](907-reported-lost-after-a-loss.md) and [993](993-an-honour-pays-the-thief.md).

**How it shows.** A phone pays a shop 70.00 from a grant that an accepted loss takes, and is stolen and reported. The shop hands in. The thief signs another payment with that number, so the device is barred, and the stewards' honour is refused.
If the thief comes first, and the stewards leave out the runbook's step of having the shop hand in, the honour pays the thief.

**Cause.** An honour names a number and an amount, so the ledger cannot tell which side of a fork it means.

**What was tried.**

1. The first fix of 907 honoured a barred device's spends too. That paid this shop, and paid the thief when the thief came first (993), which is worse.
2. An order that names the head of the spends was considered, and not built. A payee cannot open its receipt's tail, so it does not know the head, and the ledger knows only that of whoever came first.
3. In a8dc90d7 the order named each sale by the claim number that its payee's till shows, and the ledger paid those entries and no others, even for a barred device and across its fork. That closed both cases above, and caused three bugs.
   A payment that no till was shown made all later ones unpayable, with no thief ([996](996-a-receipt-that-nobody-saw.md)). The phone and the till gave wrong answers about who was paid ([997](997-wrong-answers-after-a-named-honour.md)). And the runbook's order was refused for sales from two grants ([998](998-one-honour-for-two-grants.md)).
   The first two are worse than this bug, so the commit was undone.

**Fix.** Version 2 of the rules honours nothing beyond a grant that the ledger knows. The stewards make the payee good instead, and `charge_payer` does that from the payer's own account.
That order names the payee and the amount, and leaves the device's log alone, so a fork neither stops it nor diverts it. It also works for a lost device's spend that the ledger has never seen, which covers 996 and 998.

**Cost.** It takes one order for each sale. The till goes on holding the receipt as unpaid, beside the line that made it good.

**Tests.** `TestAfterALossTheShopIsPaidAndNoThiefWhoeverHandsInFirst` in `client` has both stories. Those of 907, 996 and 998 are beside it, with the new order.

**Tester.** At a8dc90d7, on seven nodes, the first case now pays the shop, and a thief got nothing from an honour of the true sales: whether first or second, at the same till, across two grants, over 520 sales, after a corrected order or a make-good, or with the credit coming only after a restart. Audits and exports agreed, and the tests fail with each of five parts of the fix taken out. But the change brought back part of 907 with no thief: if the phone made one payment whose receipt no till was shown, neither that nor any later sale can be honoured, though the commit before paid them (2 of 2). And when a sale is honoured after a number that a thief took, a phone that turns up can call an unpaid sale confirmed, or a paid one refused (2 of 2 each); the runbook's single order is also refused if the phone synced between its sales and is not barred.
What the tester found is [996](996-a-receipt-that-nobody-saw.md), [997](997-wrong-answers-after-a-named-honour.md) and [998](998-one-honour-for-two-grants.md).
That commit has since been undone.
