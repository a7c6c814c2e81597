Status: open

# 251: An outsider with thousands of networks can hold every connection

**How it shows.** An attacker with no key fills a node's 6,144 places, each from a network of its own, and uploads 16 kbit/s in each: 100 Mbit/s in all. An honest caller from another network is turned away 16 times of 16, over 32 seconds.
[SECURITY.md](../../SECURITY.md#who-can-do-what) says that an outsider cannot keep a sync out by holding connections, from any number of addresses. To keep it out altogether, the attacker must do this to every node that the device can reach. Devices go on paying.

**Cause.** A full door closes a connection that has stalled, or one from a crowded network. Here there is neither, so it takes the attacker for an honest crowd on slow links, and turns the newcomer away.

It needs fewer networks than we first thought. With 192 addresses, in 48 /24s of twelve /16s, none has more than its share, and 100 honest callers of 100 were turned away.

**What was tried.** Four rules were built into the door, for when it is full and nobody has stalled. Each passed this bug's test. None was kept, since each closes honest uploads that are safe today.

- *Lot:* close any connection that is past its grace, and not waiting for its first answer.
- *Rationed:* the same, at most ten times a second.
- *Oldest:* close the oldest such connection in the sample that has proved no key.
- *Memory:* count a network as crowded once its callers have spent long in connections that proved no key: for one address, over 24 s, and at most 8 s for each connection. A proof clears that.

They ran once each, on virtual time. The attacker was the test's, and 100 honest uploads of 1 s and 100 of 7 s came among its calls. The honest crowd was 1,500 callers a second for 21 s, each uploading for 7 s; one in a hundred had had four uploads broken off before.

| Rule | Short and slow uploads that finished | The same, with 1,000 more calls a second | In the honest crowd: finished, and closed midway |
|---|---|---|---|
| as it is | 0, 0 | 0, 0 | 12,288, and 0 |
| lot | 100, 99 | 100, 18 | 3,153, and 21,398 |
| rationed | 100, 99 | 0, 1 | 12,236, and 144 |
| oldest | 100, 100 | 100, 0 | 277, and 24,281 |
| memory | 100, 100 | 100, 100 | 12,288, and 190 |

*Lot* and *oldest* make an honest crowd on slow links destroy its own work. The attacker takes the places that *rationed* frees. *Lot* and *rationed* also failed `TestOnlyAnAnswerThatWasEarnedPaysForAPlace`.
*Memory* came nearest, but no device whose uploads had been broken off finished at all. And it let nobody in, over a minute, when 16 of the attacker's addresses were in the honest callers' /16, or when it went round 32,768 networks.

**Why the door alone cannot do it.** Until a request is whole, each of the attacker's connections is, byte for byte, an honest upload on a slow link. To let a caller in, a full door must close one, and can tell them apart only by address, which an attacker can share with a carrier's phones.

**What is left to try.** A device could prove that its key is a member's in its first bytes, so that *oldest* would spare it. That changes the protocol and every client, and was not built. Its handshake would still have to outlast the attacker's calls, and nothing answers [a flood that fills the link](../callers-with-no-key.md#what-is-left).

**Tests.** `TestAnAttackerWithBandwidthAndThousandsOfNetworksKeepsNobodyOut`, which is expected to fail. It drives the door alone, on virtual time; this was not run against a real node.
The attacker has to replace its connections: when it kept each for a minute, memory ran short, the door closed some, and the honest caller got in. In the test it does so in no time. On a real network an honest caller could sometimes win a place in between.
