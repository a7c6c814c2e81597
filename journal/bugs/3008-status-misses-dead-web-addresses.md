Status: fixed

Found by: a model that put the nodes' web ports behind proxies, and stopped the proxies.

# 3008: `status` and the alerts missed dead web addresses

**How it showed.** No wallet could sync, and yet `status` showed a healthy committee and no alert fired.

**Cause.** Both used only the pinned port, and each node's own word about its certificate. Nothing called the addresses that browsers use.

**Fix.** `status` asks each node again at its web address, trusting the machine's own authorities. A node does the same for the whole committee when its metrics are scraped, at most twice a minute, and two alerts read the result.
A node that called only its own address would raise false alarms behind a router that cannot loop back, and could not count a quorum. The exit status still follows the quorum alone, since scripts wait on it during restarts, and the machine that runs it may not know a private authority.

**Tests.** `TestStatusAndTheMetricsShowAWebAddressThatIsDead`, `TestStatusSaysWhenBrowsersWouldRefuseAWebCertificate` and `deploy/alerts_test.yml`.
