Status: fixed

Found by: a model that used the real programs as a member or a steward would.

# 1148: A wrong date is called "No signal"

**How it shows.** With a date that is far out, the browser refuses the nodes' certificates. The wallet said to find signal, and never mentioned the clock.

**Cause.** A page is not told why a request failed.

**Fix.** If the phone has a network, cannot reach the cooperative, and its date is over a day behind or a week ahead of the last that it heard, the wallet shows that date and asks the member to check it. It cannot be sure, since a phone that was away for weeks looks the same.

**Test.** `TestLong_AWalletThatCannotConnectDoubtsADateThatIsFarOut`. It fails the requests by itself; no real certificate is refused.
