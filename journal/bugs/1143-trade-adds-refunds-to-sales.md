Status: fixed

Found by: a model that used the real programs as a member or a steward would.

# 1143: Trade by month adds refunds to sales

**How it shows.** Sales of 414.35 and refunds of 14.50 showed as 428.85. Nothing totalled dues, pay-outs or write-offs, and members who had just been imported counted as dormant.

**Cause.** The ledger kept one sum for each month, and no date of an account's opening.

**Fix.** It keeps six sums and that date, and tells them under version 2 of the rules. Checkpoints changed, so an upgraded node replays its archive once. [The design](../truthful-screens.md) says why.

**Test.** `TestTradeTellsSalesFromRefundsAndTotalsTheCooperativesMoney` and `TestASortedPageHasTheFirstRowsOfTheWholeList`.
