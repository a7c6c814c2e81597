Status: open

Found by: a model that tested the core.

# 2666: Making good one sale confirmed another till's unpaid bill

**How it showed.** A cheat used one number at two tills of a shop, for 40.00 and 30.00. The stewards made good the 40.00, and both bills became `confirmed`.

**Cause.** The statement's line has only the number, and each till took it for its own sale.

**Fix.** If the account has other devices, such a line counts for a sale only once the till has handed its receipt in and has found the payer not barred. A payer who used the number twice is barred by then, unless the receipts lie behind a gap.
Comparing the amounts would not do, since a cheat can pay the same amount twice, and the stewards can make good a part.

**What is open.** In an account with several devices, a barred payer's sale stays refused or waiting although it was made good, and the seller must cancel its bill. While it waits, the takings count it as waiting, beside the money that made it good.
Behind a gap, the ledger never compares the two receipts, so nobody is barred and both bills are still confirmed. That takes a copied device, two tills and a lost earlier payment. Doubting every sale behind a gap would leave honest payers' bills open after each accepted loss.

No till can tell these cases apart, since two tills with equal sales read just the same. The line must name the very sale, which takes a change of the rules, and stewards who give the long receipt number. That was not tried.

**Tests.** "Making good one till's sale pays no other till's bill under that number" and "An honest payer's sale that is made good pays its bill, though the shop has two tills", in `member/testdata/losses.txt`, which `TestTranscripts` plays.
`TestACheatsSaleThatIsMadeGoodPaysItsBillThoughTheShopHasTwoTills` and `TestMakingGoodASaleBehindAGapPaysNoOtherTillsBill`, in `member`, are expected to fail.
