Status: fixed

Found by: reading the code.

# 3902: The wallet said "Up to date" after it had given way to refills

**How it showed.** In a great crowd, a payee that comes back for its receipts [hangs up if it is not let in at once](../room-for-returns.md). That is no error, so the wallet said "Up to date", though it had read nothing.

**Fix.** The sync's result says that it gave way, and the first screen then says "Cooperative busy" until a sync gets in. We did not set the state of the link to `busy`. A till asks for news of a sale only while that is `idle`, so it would have stopped asking for minutes.

**Tests.** `TestAReturnThatGivesWayAtTheDoorSaysSo`, in `web/internal/wallet`, has the wallet give way. `TestLong_AWalletThatHasGivenWayDoesNotSayThatItIsUpToDate`, in `web`, hands that result to the page. No test has a browser meet a real crowd.
