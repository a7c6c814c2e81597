Status: open

Found by: a model that held the documents' promises against the code.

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

**A proof in the first bytes was tried next.** A full door could then spare members, and close what has shown nothing.

The present request will not do. A sync begins with its device's key, but is signed at its end, and every receipt shows that key. An outsider could hold places with the keys that it had seen, and learn which are members'.
So a call would need a second signature, bound to the node, in its URL, since a browser may put a body's first 16 KB in one TLS record.

We built the door's half, with five rules, and gave it a perfect proof: the door is simply told, at no cost, and no attacker can forge or replay it. No format could do better, so we made none.
When the door is full and nobody else makes way, it closes the oldest connection in its sample that has shown no proof:

- *at once*, *after 2 s* or *after 5 s*, by that connection's age;
- *spare, at once* or *spare, after 2 s*: the same, but only among 2,048 more places, so that nobody who has a place today is closed.

A *quick* device shows its proof 0.3 s after it is let in. A *slow* one takes 3.5 s, which is a handshake and headers of 7 KB at 16 kbit/s. Each rule ran once, on virtual time.
Among the attacker's calls came 100 uploads of 1 s and 100 of 7 s from quick devices, and 100 of 7 s from slow ones. The table gives how many of each finished.

| Rule | The test's attacker | With 1,000 more calls a second | With 10,000 more | One that sends nothing, and replaces each connection after 1.9 s |
|---|---|---|---|---|
| as it is | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| at once | 100, 100, 100 | 100, 100, 0 | 99, 100, 0 | 100, 100, 39 |
| after 2 s | 100, 100, 100 | 100, 100, 0 | 38, 32, 0 | 0, 0, 0 |
| after 5 s | 100, 100, 100 | 65, 59, 60 | 33, 8, 28 | 0, 0, 0 |
| spare, at once | 100, 100, 100 | 100, 100, 0 | 0, 2, 0 | 100, 100, 44 |
| spare, after 2 s | 100, 100, 100 | 87, 91, 0 | 12, 18, 0 | 0, 0, 0 |

With 16 of the attacker's addresses in the honest callers' /16, or going round 32,768 networks, each rule did as against the test's attacker.
Then came the honest crowd, as before, with no attacker. These are the uploads that finished, and the connections that were closed before their proof. None was closed after it.

| Rule | Quick devices | Slow devices | Devices that take 6 s |
|---|---|---|---|
| as it is | 12,288, and 0 | 12,288, and 0 | 12,288, and 0 |
| at once | 12,288, and 12,877 | 4,654, and 20,504 | 0, and 24,966 |
| after 2 s | 12,288, and 0 | 4,647, and 20,519 | 0, and 24,993 |
| after 5 s | 12,288, and 0 | 12,288, and 0 | 0, and 18,844 |
| spare, at once | 16,384, and 6,597 | 16,384, and 2,655 | 12,314, and 10,618 |
| spare, after 2 s | 16,384, and 0 | 16,384, and 1,137 | 13,395, and 5,794 |

**Why none was kept.** Each beats this bug's test, and none beats an attacker who knows the rule.

- The first three make a slow enough crowd destroy its own work. *After 5 s* does so least, and it let nobody in once the attacker replaced its connections after 4.9 s.
- The spare places lose none of today's uploads, and came nearest. But 1,000 more calls a second keep every slow device out of them, and 10,000 nearly every device. A call is a few small packets, so that costs the attacker less than its uploads do.
  For that the protocol and every client would change, and a node would hold a third more connections, whose small requests could take the whole budget of memory.

A proof comes only after a handshake, and a handshake needs a place. If the door gives a stranger some seconds for it, an attacker replaces its connections just sooner. If it gives none, calls alone push out whoever is slowest.
So a proof only moves the attack to the start of the connection, where it is cheaper. We know of nothing more to try inside the node: it is for [the network in front of it](../callers-with-no-key.md#what-is-left).

**Against a real node** the attacker did less well than on virtual time, where it replaces a connection in no time. An honest caller can win the place in between, so it is a lottery.
These are single runs at b86bf323, over loopback. The machine's load was 170 to 350, which slowed the attacker too, so a better one may leave fewer chances.

| The attacker | Its calls a second | Of 200 honest calls for status, answered |
|---|---|---|
| 6,144 uploaders at 192 addresses, 98 Mbit/s | 808 | 190 |
| the same, and 500 more who wait for a place | 2,097 | 200: its addresses were then over their share |
| 6,144 uploaders, each in a /24 of its own | 798 | 189 |
| the same, and 500 more; two runs | 3,820; 1,693 | 31; 102 |
| the same, and 2,000 more | 2,217 | 85 |
| 6,644 such uploaders, all replaced together every 8 s | 3,723 | 23 |
| 6,644 such callers that send nothing | 5,788 | 73 |

In two of those runs `tallyline sync` was run again and again, against a committee of that one node. Ten syncs took 0.7 to 11 s. When the attacker replaced its connections together, two took 8 and 13 s.
The last of each run finished only as the attack ended, after 6 and 21 s. None was a large one, for which memory must be free too.

**Tests.** `TestAnAttackerWithBandwidthAndThousandsOfNetworksKeepsNobodyOut`, which is expected to fail. It drives the door alone, on virtual time.
The attacker has to replace its connections: when it kept each for a minute, memory ran short, the door closed some, and the honest caller got in.

**Second reader.** The test fails as stated, and by reading the argument holds for a caller whom the node has never seen. We did not repeat the trials.

**What is fixed.** [A later reading](../limits-read-again.md) found that the argument leaves out callers whom the node has seen. The door now keeps 256 more places for addresses from which a device has had a sync confirmed through this node.
Each device vouches for its latest address only, and an address gets at most two. A caller takes one only if it would otherwise be turned away, and closes only a stalled holder of another. So no upload loses its place, and no number of strangers' calls can take one.

We did not carve them out of the 6,144, which would turn more of an honest crowd away. Nor does every earned answer vouch for an address, since anybody who has a receipt can earn one.

**What is open.** The attack still works against a phone at a new address, or at one that the attacker shares, and against every device until it has synced through the node since that started.
The kernel's queue and the budget of memory are still shared with strangers, so a large sync can still be closed. Members with 128 devices between them could hold all the kept places.

**Tests of the fix.** `TestAnAttackerWithBandwidthAndThousandsOfNetworksKeepsOutNoAddressThatHasSynced`, `TestKeptPlacesAreBoundedCloseNoUploadAndNeverPassToStrangers`, `TestADeviceVouchesOnlyForItsLatestAddress` and `TestKeptPlacesLeaveTheStoreItsDescriptors` drive the door alone, on virtual time. The trials against a real node were not repeated.

**Cost.** A node holds up to 4% more connections, and remembers up to 131,072 addresses, which we reckon at about 20 MB. It needs a limit of 8,192 open files for all the kept places, and has none at 7,936 or fewer. No format changed.

**A further reader.** A model read the fix, and repeated no trial. Anybody with a copy of the archive could take the kept places by replaying syncs, which is fixed as [2681](2681-a-replayed-sync-took-a-kept-place.md).
The argument holds for a caller of whom the node knows nothing. It does not cover a known phone at a new address: a TLS ticket that was given after a sync would show in its first bytes, before any handshake. That was not tried, and a browser need not keep such a ticket.
