Status: fixed

Found by: the model that reviewed e5629717.

# 4247: The shipped nginx configuration logged every caller while its node was down

**How it showed.** Twenty calls gave twenty lines, each with the caller's address. Every upgrade restarts the node.

**Cause.** The log of requests was off, but nginx names the caller in each error too.

**Fix.** Requests log nothing below `emerg`. The level `crit` would not do, since failed handshakes and a lack of files are logged at it, with the address. Errors at the start and in the configuration are still logged.

**Test.** `TestAProxyWhoseNodeIsDownLogsNoCaller`, in `lab/proxy`, for both proxies.
