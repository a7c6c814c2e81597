Status: open

# 251: An outsider with thousands of networks can hold every connection

**How it shows.** An attacker with no key fills a node's 6,144 places, each from a network of its own, and uploads 16 kbit/s in each: 100 Mbit/s in all. An honest caller from another network is turned away 16 times of 16, over 32 seconds.
[SECURITY.md](../../SECURITY.md#who-can-do-what) says that an outsider cannot keep a sync out by holding connections, from any number of addresses. To keep it out altogether, the attacker must do this to every node that the device can reach. Devices go on paying.

**Cause.** A full door closes a connection that has stalled, or one from a crowded network. Here there is neither, so it takes the attacker for an honest crowd on slow links, and turns the newcomer away.

**What is left to try.** No fix was tried. Until a caller has proved a key, the door cannot tell the two apart. A device could prove its key in its first bytes, and then take the place of a caller that has proved none.
Or a full door could close some connections by lot, which would let a short sync in at the cost of slow honest uploads. Neither answers [a flood that fills the link](../callers-with-no-key.md#what-is-left).

**Tests.** `TestAnAttackerWithBandwidthAndThousandsOfNetworksKeepsNobodyOut`, which is expected to fail. It drives the door alone, on virtual time; this was not run against a real node.
The attacker has to replace its connections: when it kept each for a minute, memory ran short, the door closed some, and the honest caller got in. In the test it does so in no time. On a real network an honest caller could sometimes win a place in between.
