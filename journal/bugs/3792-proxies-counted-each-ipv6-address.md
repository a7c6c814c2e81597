Status: fixed

Found by: [the review of the door](../review-of-the-door.md), with both real proxies.

# 3792: The proxies counted each IPv6 address as a caller

**How it showed.** With one address at its limit of 2,048 connections, the next address in the same /64 could open as many again. So anybody with an IPv6 line could take all of a proxy's connections, with uploads that never end. The node never saw them, so its own limits did not help.

**Cause.** Both shipped configurations counted the whole address, where the node counts a /64.

**Fix.** Both count a /64. nginx cannot count a connection whose headers have yet to come, so the operator's page now says to set the same limit in the firewall.

**Test.** `TestOneIPv6NetworkCountsAsOneCaller`, which needs the right to make a network of its own.

**Cost.** nginx matches one short pattern for each request. The node also limits wider networks, and the proxies do not.
