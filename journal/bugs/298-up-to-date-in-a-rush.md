Status: fixed

Found by: the model that tested the clients, at 820dc5dc.

# 298: In a rush, "Up to date" stood beside takings and an export that lacked sales

**How it showed.** While 24 accounts kept up a rush, a shop's wallet synced and showed "Up to date" with a balance of 70.00. *Today* had one sale of 10.00, and the export one row, with no mark on either.
By reading, a till then did not notice a payment that such a sync had put into its balance, and an export made with no signal just after hearing of an accepted loss had no mark either.

**Cause.** A routine sync in a rush brings the balance and no lines. The history knew only of gaps between lines, and not that its top might be missing. [278](278-an-export-with-a-hole.md) marked only gaps.

**Fix.** The history notes that it is `Behind` when a sync leaves out the news or it starts afresh, until a sync reads. Meanwhile the first screen says "Partly synced", the history and *Today* have a notice, and an export has its `incomplete` row.
Opening either of those screens, or showing a request, makes a sync that reads in spite of the rush.

**Tests.** `TestAWalletThatSkippedItsNewsInARushSaysSo`, `TestAnExportJustAfterAnAcceptedLossSaysThatItLacksPayments`.

**Cost.** One more write in a sync that skips its news. The marks show even if nothing is missing, since equal balances do not prove that. In a rush, a wallet that is on one of those screens makes a second sync after each routine one.

**Tester.** At 5ceb95e7, in a real rush of 24 accounts on seven nodes, the wallet said "Partly synced", opening *Today* or the history fetched the missing sales, and a till noticed three payments of three with a routine sync set off first. After a reload with no signal, both screens had their notice and the export its `incomplete` row; a history that stays open keeps its notice, but makes no second sync as *Today* does. Both tests fail with the fix taken out; an accepted loss was not tried on real nodes. The command line has no such mark: after a `sync` in a rush, `payments` said that 40.00 was still owed on a paid bill.
