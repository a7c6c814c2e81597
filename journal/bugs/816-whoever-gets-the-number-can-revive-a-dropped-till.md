Status: fixed

Found by: the model that attacked the fixes of 794 to 799 and 802, at bd2053e6.

# 816: Whoever got a lost member's number could revive her till on his own account

**How it showed.** Ana's account was lost in an accepted loss, and Zed got its number. Her till and her wallet stopped. Zed added their public keys, which are in her receipts.
Both went on, called receipts for 70.00 good and then confirmed, and Zed had the money. If he acted before their first sync, they never stopped at all, which is older.

**Cause.** The fix of [802](802-a-dropped-device-that-is-added-again-never-settles.md) took the same account number for the same account.

**Fix.** An account's name never changes, and the device holds it in its last certified answer. An answer with another number or another name drops the device, and nothing of it is kept.
A dropped device settles no receipts, and shows none as confirmed: nodes that know its key may have it on another account. If it is on its own, under another number, that is [892](892-added-again-under-another-number.md).

**Tests.** `TestANewcomerWhoGetsALostAccountsNumberCannotTakeOverItsTill`. The made-up answer in `TestASyncThatIsAlwaysSentRoundAgainEnds` now has the account's name.

**Cost.** If the stewards open the account again with its name spelt differently, its devices stay stopped.
If the newcomer acts first, the device's first sync can still win a grant on his account, and charge him with her lost payments. If she retires it before any sync, it first hands its receipts in, to him, as their payers' syncs would.

**What is left.** A newcomer with the very same name, and a device that had never synced: [872](872-a-namesake-can-take-over-a-lost-till.md). Its fix has since put the account's origin in the place of its name.

**Tester.** At 30191e66 the finder's takeover failed on the command line and in Chromium, and each of the fix's three parts, taken out, failed its test. No honest device was stopped: eight command-line devices of surviving accounts (odd Unicode names, two members of one name, a receive-only till, one that had never synced) went on through a suspension, a recovery with no loss, restarts and two accepted losses. The edited `TestASyncThatIsAlwaysSentRoundAgainEnds` is as strict: it passes on the old code too, and fails if the bound is five requests. It is untrue that "only nodes that have it on another account would answer it": a till that is added again to its own surviving account, under another number, used to hand its receipts in and no longer does ([892](892-added-again-under-another-number.md)).
