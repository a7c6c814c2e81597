Status: fixed

Found by: a model that tested the clients.

# 2430: A standing order that has failed once never takes an advance

**How it showed.** Most of an account's credit was on a lost phone, so the rent failed with `over_grant`. Once the reserve could advance enough, `pay --fetch` worked, but every sync still left the rent unpaid.

**Cause.** An order that has failed fetches again only if `GapOf` shows the credit, and that left out advances. The wallet's advice and a batch's preview had the same gap.

**Fix.** `GapOf` counts what the reserve would advance now.

**Cost.** None was seen.

**Test.** `TestAGapCountsWhatTheReserveWouldAdvanceNow`.
