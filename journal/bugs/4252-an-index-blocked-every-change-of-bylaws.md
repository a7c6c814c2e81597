Status: fixed

Found by: a tester of the fix of 4246, which caused it.

# 4252: One index that was being built blocked every change of stewards, periods, secret or nodes

**How it showed.** With two nodes down and a third building its index, `secret change` was refused, and so was the removal of a steward. An index takes hours for each year of trade.

**Cause.** The fix of 4246 counted such a node as lacking history for every order. Its page even said so, and we took that for a small price.

**Fix.** The index counts only for an order that brings new rules, which can wait.

**Test.** `TestOnlyNewRulesWaitForAnIndex`, in `internal/node/membership`.
