Status: fixed

Found by: a tester, at e5629717.

# 4197: `account list NUMBER --barred` lists an account that is not barred

**How it showed.** With an account's number as the search, `--barred` and `--held` always listed that account.

**Cause.** `steward.Find` read the account by its number, and did not apply the filter.

**Fix.** It asks the nodes for the first account from that number that passes the filter.

**Tests.** `TestAnAccountsNumberIsFoundOnlyIfItPassesTheFilter`.

**Cost.** None.
