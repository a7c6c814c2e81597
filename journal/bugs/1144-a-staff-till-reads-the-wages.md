Status: fixed

Found by: a model that used the real programs as a member or a steward would.

# 1144: A till for staff reads the wages

**How it shows.** A receive-only device showed the account's balance and its whole statement.

**Cause.** Any device in use could read all of its account.

**Fix.** Under version 2 of the rules, nodes tell it only of sales and their refunds. [The design](../truthful-screens.md) has the details. A till keeps what it fetched under version 1.

**Test.** `TestNoQueryTellsAStaffTillOfOtherMoney`, the two tests beside it, and `TestATillForStaffSeesSalesAndRefundsButNoWages`.
