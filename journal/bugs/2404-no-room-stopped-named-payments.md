Status: fixed

Found by: a model that tested the clients.

# 2404: with no room for its upgrade, a device made no named payment

**How it showed.** A folder of 2.0.0 had room for its log, but not for the new table. `pay --id` and `pay --batch` failed, and `sync` left a standing order unpaid without a word.

**Cause.** They only read the table, but through the call that insists on upgrading it first.

**Fix.** Each read on which paying depends makes do with a copy in memory.

**Cost.** None.

**Test.** `TestTheFrozenShopPaysNamesAndStandingOrdersThoughItHasNoRoomToBeUpgraded`, in `member`.
