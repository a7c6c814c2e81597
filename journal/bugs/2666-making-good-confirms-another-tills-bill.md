Status: fixed

Found by: a model that tested the core.

# 2666: Making good one sale confirmed another till's unpaid bill

**How it showed.** A cheat used one number at two tills of a shop, for 40.00 and 30.00. The stewards made good the 40.00, and both bills became `confirmed`.

**Cause.** The statement's line had only the number, and each till took it for its own sale.

**What failed.** At first, a till with others beside it counted such a line only once it had found the payer not barred. That left a cheated seller's bill unpaid though it was made good, and behind a gap nobody is barred, so both bills were still confirmed.
Comparing the amounts would not do, since a cheat can pay the same amount twice, and the stewards can make good a part.

**Fix.** Under version 3, the line has the start of the hash that is in the receipt number, and a till counts it only for that sale. The hash is in the line's extension, so earlier releases and scripts still find the number in its reference.
The command and the console ask for the whole receipt number if the payee has had several devices.

**Cost.** A script that gives only `DEVICE:SEQ` for such a payee gets `not_owed`, and the changelog has the step. The hash is cut shorter if that number has over 14 characters.
A line that was ordered under earlier rules, or by an earlier release with only the number, names no sale. Nothing can tell which was meant, so tills treat it as in the first attempt.

**Tests.** `TestACheatsSaleThatIsMadeGoodPaysItsBillThoughTheShopHasTwoTills`, `TestMakingGoodASaleBehindAGapPaysNoOtherTillsBill` and `TestTheReceiptNumberThatATillPrintsNamesItsSaleAndIsNeededForSeveralTills`.
Two stories in `member/testdata/losses.txt`, which `TestTranscripts` plays, have lines that name no sale.

**After an upgrade.** A model that tested this fix found that a till which had read the line under 2.0.0 ignored the sale that it names. The upgrade now reads those lines again. `TestAnUpgradeGoesByTheSaleThatALineNamesAndByWhatWasRecouped` shows that.
