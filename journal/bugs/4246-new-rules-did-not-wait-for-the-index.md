Status: fixed

Found by: a tester, at e5629717.

# 4246: `rules change` did not wait for a node to have all its history

**How it showed.** The order passed while a node had indexed 187 of 771 blocks. No harm was seen.

**Cause.** The probe asked whether the archive was whole, and not the index.

**Fix.** It asks both, if the order brings new rules. The first fix asked both for every order, which was bug 4252.

**Test.** `TestOnlyNewRulesWaitForAnIndex`, in `internal/node/membership`.
